//! Who gets room, who waits, and who is refused.

use bytes::Buf;
use tokio::time::Instant;

use super::*;
use crate::chunk::tests::queue_of;
use crate::memory_budget::Memory;

const DEADLINE: Duration = Duration::from_secs(3);

/// A pool that one wide command fills, and a budget in which it is no modest part.
fn cramped() -> (Work, Memory) {
    (Work::new(4 << 20, DEADLINE), Memory::new(8 << 20))
}

fn wide() -> String {
    format!("DEL{}", String::from_iter((0..10_000).map(|key| format!(" k{key}"))))
}

async fn admit(work: &Work, reservation: &Reservation<'_>, pipeline: &str) -> Option<Admission> {
    let queue = queue_of(pipeline);
    match work.admit(&queue, reservation, queue.held_bytes(), || {}).await {
        Verdict::Run(admission) => Some(admission),
        Verdict::Refuse => None,
        Verdict::Close => panic!("it was closed"),
    }
}

#[tokio::test(start_paused = true)]
async fn wide_commands_take_turns_and_wait_for_half_a_deadline_at_most() {
    let ((work, memory), wide, began) = (cramped(), wide(), Instant::now());
    let take_a_turn = async || {
        let admission = admit(&work, &memory.join(), &wide).await?;
        let waited = began.elapsed().as_secs();
        sleep(Duration::from_secs(1)).await;
        admission.end();
        Some(waited)
    };
    let turns = futures_util::future::join_all([(); 3].map(|()| take_a_turn())).await;
    assert_eq!(turns, [Some(0), Some(1), None]);
    assert_eq!(memory.held_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn they_keep_no_ordinary_client_waiting() {
    let ((work, memory), began) = (cramped(), Instant::now());
    let (_wide, ordinary) = (admit(&work, &memory.join(), &wide()).await, memory.join());
    let pipeline = ["SET key value"; 2000].join(", ");
    let steps_max = admit(&work, &ordinary, &pipeline).await.unwrap().steps_max;
    assert!((100..2000).contains(&steps_max), "{steps_max}");
    for command in
        ["GET k", "MGET a b c d e f g h i j k l m n o p", "SCAN 0", "DBSIZE", "EVAL x 1 k"]
    {
        assert!(admit(&work, &ordinary, command).await.is_some(), "{command}");
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_closed_connections_room_is_kept_while_the_router_may_use_it() {
    let (work, memory) = cramped();
    drop(admit(&work, &memory.join(), &wide()).await);
    assert!(admit(&work, &memory.join(), &wide()).await.is_none());
    sleep(DEADLINE).await;
    assert!(admit(&work, &memory.join(), &wide()).await.is_some());
}

#[test]
fn a_refusal_names_every_key() {
    let mut outbox = Outbox::default();
    for step in queue_of("MSET a 1 b 2, MULTI, GET c, INCR d, EXEC").iter() {
        if step.key_count() > 0 {
            refuse(step, &mut outbox, &ThreadCounters::default());
        }
    }
    let expected = format!("-UNAVAILABLE a b ({NO_ROOM})\r\n-UNAVAILABLE c d ({NO_ROOM})\r\n");
    assert_eq!(outbox.copy_to_bytes(outbox.remaining()), expected);
}
