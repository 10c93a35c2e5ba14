# 336. Events of expiry and eviction are lost, and their subscribers stay open

**Fixed.** The model that built publishing had noted it as a limit.

**How it showed.** It was read in the code. A scripted test then lost the message with a cell's events, and no subscriber was told.

**Cause.** A cell's leader sent each event once, with no number. It was lost if a link broke, or if the leader of the cell or of the coordinator changed just then.

**Fix.** An event's place is its log index and its number within that entry. Every replica keeps the place of the last event, since the setting is now in the log. Each batch and each report names the place before it. If the hub hasn't heard that far, gateways close the subscribers whose channel or pattern could match an event.

A new hub can't know what the last one heard. So the cell also gives the last event's age, and only one that is younger than the first subscription counts as lost. Sending events again was rejected: it needs a store, and could deliver one twice.

**Test.** The node's `publishing::events_that_…`, `elections_and_new_cells_that_lose_no_event_close_nobody`, and the gateway's `a_lost_event_closes_only_those_who_might_have_heard_it`.

**Cost.** Followers work out events too, while those are on. A subscriber is closed only once the cell is heard again.
