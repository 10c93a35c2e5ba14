//! What the fake servers answer.

use huddle_wire::commit::shares::CommitReply;
use huddle_wire::control::{CellStatus, ServerStatus};
use huddle_wire::enrolment::{CellSays, Floor, FromRouter, RouterSays, Standing, ToRouter};
use huddle_wire::word::Word;

use super::*;

impl FakeCluster {
    fn view(&self, server: ServerId) -> (u64, Option<ServerId>) {
        let deposed = self.deposed.get(&server).map(|&term| (term, Some(server)));
        deposed.unwrap_or(self.leaders[usize::from(cell_of(server).0)])
    }

    fn word(&self, server: ServerId) -> Word {
        let (term, leader) = self.view(server);
        let bonds = [0, 2].map(|step| Some(u64::from(server.0 + step) % 3));
        let reach =
            replica::Position { term, index: self.ahead.get(&server).copied().unwrap_or(0) };
        Word { bonds, term, reach, covers: reach, leads: leader == Some(server), ..Word::default() }
    }

    /// None if `cell` can answer for `key`.
    pub(super) fn redirect(&self, cell: CellId, key: &Bytes) -> Option<Redirect> {
        let home = self.home(key);
        let owner = self.items.get(key).map_or(home, |item| item.cell);
        let first_home = Homes::even(self.map.cells.len() as u16).of(KeyHash::of(key).slot());
        let proof = Some(MoveId { target: owner, number: 9 });
        match cell {
            _ if cell == owner => None,
            _ if cell == home => Some(Redirect::Moved { cell: owner, proof }),
            _ if cell == first_home => Some(Redirect::HomeMoved(home)),
            _ => Some(Redirect::AskHome),
        }
    }

    pub(super) fn serve(&mut self, server: ServerId, request: Request) -> Reply {
        let (cell, (term, leader)) = (cell_of(server), self.view(server));
        let leads = leader == Some(server);
        let has_lease = leader
            .is_some_and(|leader| !self.dead.contains(&leader) && !self.paused.contains(&leader));
        let is_deposed = self.deposed.contains_key(&server);
        let has_missed_recovery = self.given_up.contains(&cell)
            || is_deposed && matches!(request.body, RequestBody::Commit(_));
        let waited = match self.service_times.contains_key(&server) {
            true => self.now - self.requested_at[&request.id],
            false => self.queues.get(&server).copied().unwrap_or_default(),
        };
        let control = self.controls_of_cutoffs.entry(server).or_default();
        let (is_admitted, cutoffs) = match self.cutoffs.get(&server) {
            Some(&fixed) => (request.rank <= fixed.reads, Some(fixed)),
            None => (control.admits(self.now, request.rank, waited), control.cutoffs()),
        };
        let body = match request.body {
            _ if !is_admitted => ReplyBody::Refused(Refusal::OverCutoff),
            _ if request.history != self.map.history() && !has_missed_recovery => {
                ReplyBody::Refused(Refusal::WrongCell)
            }
            RequestBody::Read(read) => match read.mode {
                ReadMode::SignOfLife => ReplyBody::sign_of_life(),
                _ if !has_lease => ReplyBody::Refused(Refusal::NotReady),
                mode => {
                    let answer = |key| self.look_up(server, key, read.wants_values);
                    let mut answers: Vec<_> = read.keys.iter().map(answer).collect();
                    let lent = self.lend(server, &read, &mut answers);
                    let word = Word { is_checked: mode == ReadMode::Checked, ..self.word(server) };
                    ReplyBody::Read {
                        answers,
                        framed: Default::default(),
                        word,
                        dates: Default::default(),
                        lent,
                        stamps: None,
                        looks: Box::default(),
                    }
                }
            },
            RequestBody::List(_) => ReplyBody::Refused(Refusal::Invalid),
            _ if !leads => ReplyBody::Refused(Refusal::NotLeader),
            _ if self.busy.contains(&server) => ReplyBody::Refused(Refusal::Overloaded),
            RequestBody::Commit(request) => {
                let outcome = self.serve_commit(cell, *request);
                ReplyBody::Commit(CommitReply {
                    time: Default::default(),
                    time_reached: Default::default(),
                    time_committed: Default::default(),
                    foremost: None,
                    first_expiry: huddle_base::UnixMillis::NEVER,
                    expired_early: None,
                    expiry_seen: Default::default(),
                    applied: 1,
                    clock: 0,
                    is_logged: !is_deposed,
                    may_make_room: false,
                    effect: None,
                    outcome,
                })
            }
        };
        let load = self.loads.get(&server).copied().unwrap_or(0);
        let waited_millis = waited.as_millis() as u32;
        Reply {
            id: request.id,
            term,
            leader,
            load,
            waited_millis,
            cutoffs,
            floor: Floor { epoch: self.floor, is_sealed: false },
            body,
        }
    }

    fn look_up(&self, server: ServerId, key: &[u8], wants_value: bool) -> Answer {
        match (self.redirect(cell_of(server), &key.to_vec().into()), self.items.get(key)) {
            (Some(redirect), _) => Answer::Redirect(redirect),
            (None, None) => Answer::Absent,
            _ if self.deposed.contains_key(&server) => Answer::Absent,
            (None, Some(_)) if !wants_value => Answer::Present,
            (None, Some(item)) => Answer::Value { value: item.value.clone() },
        }
    }

    fn page(&self, cell: CellId, from: KeyHash) -> Notice {
        let displaced = |key: &&Bytes| self.items[*key].cell == cell && self.home(key) != cell;
        let listed = self.items.keys().filter(displaced);
        let hashes: BTreeSet<_> = listed.map(|key| KeyHash::of(key)).collect();
        let mut rest = hashes.range(from..).copied();
        let owned = rest.by_ref().take(self.page_items).collect();
        Notice::Hints { cell, owned, next: rest.next() }
    }

    fn enrol(&self, leads: bool, message: FromRouter) -> Option<ToRouter> {
        let FromRouter { router, cell, history, body } = message;
        let is_answered = self.map.has_losses_of(history) || self.given_up.contains(&cell);
        let body = match body {
            RouterSays::Call { .. } => CellSays::Heard { epoch: self.floor },
            RouterSays::Enrol { wanted, sent_micros, .. } if leads => {
                let standing = wanted.with(Standing { epoch: self.floor, cells: 0 });
                CellSays::Enrolled {
                    standing,
                    bans: Vec::new(),
                    bans_through: 0,
                    renewed_micros: Some(sent_micros),
                }
            }
            _ => return None,
        };
        (self.enrols && is_answered).then_some(ToRouter { router, cell, body })
    }

    pub(super) fn answer(&self, server: ServerId, control: Control) -> Option<Notice> {
        let (cell, (term, leader)) = (cell_of(server), self.view(server));
        let (leads, map_version) = (leader == Some(server), self.map.version);
        Some(match control {
            Control::GetMap { known_version }
                if known_version < map_version && !self.given_up.contains(&cell) =>
            {
                Notice::Map(Arc::new(self.map.clone()))
            }
            Control::GetStatus { id } => {
                let cell = Some(CellStatus { id: cell, leads, term, ..CellStatus::default() });
                Notice::Status {
                    waits: Vec::new(),
                    id,
                    status: ServerStatus { id: server, map_version, cell },
                }
            }
            Control::Subscribe { after } => {
                let after = after.unwrap_or(0);
                Notice::Feed {
                    cell,
                    map_version,
                    after,
                    through: after,
                    arrived: Vec::new(),
                    signs: self.signs_reached(cell),
                }
            }
            Control::Enrolment(message) => Notice::Enrolment(self.enrol(leads, message)?),
            Control::GetSigns(request) => self.signs(request)?,
            Control::GetHints { from } => self.page(cell, from),
            Control::GetClusterPrices if !leads => Notice::NotLeader { id: None, leader },
            Control::GetClusterPrices => Notice::ClusterPrices(Arc::default()),
            _ => return None,
        })
    }
}
