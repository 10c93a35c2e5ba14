use futures_util::FutureExt;
use futures_util::future::join_all;
use huddle_client::Uncommitted;
use huddle_commands::changes::{Change, commit_of};
use huddle_wire::channels::{Publication, ToHub, TopicKind};
use huddle_wire::commit::{Commit, Version};
use tokio::time::sleep;

use super::*;

const SYNC: Duration = Duration::from_millis(10);

/// The keys of all steps so far. Each step's reply is its place there, and the key `full` finds no room.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<Bytes>>>);

impl Writer for Log {
    async fn write(&self, work: Work, _: Terms) -> Written {
        sleep(SYNC).await;
        let (Work::Commit(commit), mut log) = (work, self.0.lock().unwrap()) else {
            unreachable!()
        };
        let result = if commit.expected.iter().any(|(key, _)| log.contains(key)) {
            Err(Uncommitted::Conflict)
        } else if commit.keys().any(|key| key == "full") {
            Err(Uncommitted::Full { step: None })
        } else {
            let start = log.len();
            log.extend(commit.steps.into_iter().map(|step| step.key));
            Ok((start..log.len()).map(Reply::count).collect())
        };
        (result.map_err(|it| Unrun::Commit(CommitError::Uncommitted(it))), Vec::new())
    }
}

fn setting(keys: &[&str]) -> Commit {
    commit_of(&Vec::from_iter(
        keys.iter().map(|key| Change::set(Bytes::from(key.to_string()), Bytes::new())),
    ))
}

/// Sends them at once, and gives the errors. Their messages must keep the log's order, and all must end in a deadline.
async fn errors_of(commits: impl Iterator<Item = Commit>) -> Vec<(usize, Uncommitted)> {
    let (turns, channels, log) = <(Arc<Turns<Log>>, Arc<Channels>, Log)>::default();
    let (due, mut heard) = (Instant::now() + 300 * SYNC, Vec::new());
    let run = async |(number, commit): (usize, Commit)| {
        let terms = Terms {
            ends_by: clock::now(),
            is_hasty: false,
            reply_bytes: 0,
            patience: None,
            era: None,
        };
        let (keys, work) = (Some(commit.keys().cloned().collect()), Work::Commit(commit));
        let own = Transaction {
            writer: log.clone(),
            work,
            terms,
            due,
            overtime: SYNC,
            keys,
            audience: Audience(None),
        };
        match turns.commit(&channels, own).await {
            ((Ok(replies), _), Some(place)) => {
                sleep(SYNC * (number as u32 % 3) / 3).await;
                let channel = (TopicKind::Channel, Bytes::new());
                let message = Publication { channel, message: replies[0].clone().encode() };
                place.ask(ToHub::Publish(vec![message], None)).map(|_| None).left_future()
            }
            ((Err(Unrun::Commit(CommitError::Uncommitted(why))), _), None) => {
                std::future::ready(Some((number, why))).right_future()
            }
            ((other, _), _) => panic!("{other:?}"),
        }
        .await
    };
    let hub = async {
        loop {
            sleep(SYNC / 10).await;
            for request in channels.answer_all() {
                if let ToHub::Publish(all, _) = request
                    && let Reply::Integer(place) = Reply::decode(all[0].message.clone())
                {
                    heard.push(place);
                }
            }
        }
    };
    let ends = tokio::select! { ends = join_all(commits.enumerate().map(run)) => ends, ends = hub => ends };
    assert!(heard.is_sorted() && Instant::now() < due, "{heard:?}");
    assert_eq!(heard.len(), ends.iter().filter(|it| it.is_none()).count());
    assert!(turns.lines().waiting.is_empty() && turns.lines().by_key.is_empty());
    ends.into_iter().flatten().collect()
}

/// Bug 391. A deadline has room for 300 commits, one after another.
#[tokio::test(start_paused = true)]
async fn four_hundred_transactions_on_one_key_all_get_their_turns_in_time() {
    assert_eq!(errors_of((0..400).map(|own| setting(&[&own.to_string(), "busy"]))).await, []);
}

#[tokio::test(start_paused = true)]
async fn one_that_is_refused_fails_alone() {
    let commit = |own| setting(&["busy", if own % 200 == 77 { "full" } else { "other" }]);
    let errors = errors_of((0..400).map(commit)).await;
    assert_eq!(errors, [77, 277].map(|own| (own, Uncommitted::Full { step: None })));
}

#[tokio::test(start_paused = true)]
async fn of_many_that_watch_one_key_and_write_it_only_one_commits() {
    let watching =
        Commit { expected: vec![("seat".into(), Version::ABSENT)], ..setting(&["busy", "seat"]) };
    let errors = errors_of([setting(&["busy"])].into_iter().chain(vec![watching; 400])).await;
    assert_eq!(errors, Vec::from_iter((2..=400).map(|own| (own, Uncommitted::Conflict))));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_drops_its_messages_has_their_audience_closed() {
    let channels = Arc::<Channels>::default();
    let waiting = channels.await_turn(None, Audience(None), Instant::now() + SYNC);
    let (turn, _) = tokio::join!(biased; waiting, async { channels.answer_all() }).0.unwrap();
    drop((turn.next_place(Audience(None)), turn));
    assert!(matches!(channels.answer_all()[..], [ToHub::Withhold(_), ToHub::EndTurn(_)]));
}
