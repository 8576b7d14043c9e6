//! What a stolen field cell can make a link keep.

use cellmesh_crdt::{Actor, Border, Dot, Position, RING};
use cellmesh_replica::memory::MemoryDisk;

use super::*;

const LOT_ACTORS: u64 = 1 << 17;
const LOT_SPANS: u64 = 1 << 14;

fn made_up_runs(lot: u64) -> Knowledge {
    let actors = (lot * LOT_ACTORS..(lot + 1) * LOT_ACTORS).map(|number| Actor::of_cell(&"thief".into(), number));
    vec![(RING.clone(), actors.map(|actor| Dot { actor, sequence: 1 }).collect())].into()
}

fn specks(lot: u64) -> Vec<Span> {
    (lot * LOT_SPANS..(lot + 1) * LOT_SPANS).map(|at| Border::around(Position(2 * at)..=Position(2 * at))).collect()
}

/// How many of four messages a link takes before it ends.
fn count_taken(message: fn(u64) -> ToSender, quota: Option<u64>) -> usize {
    let replica = MemoryDisk::default().open(Default::default(), Actor(1 << 40)).unwrap();
    replica.set_knowledge_quotas(Box::new(move |_| quota));
    let link =
        LinkSync::new(&"thief".into(), Config { is_from_field: true, ..Config::default() }, &Budget::new(1 << 20));
    let is_taken = |lot: &u64| {
        link.handle_answer(message(*lot)).unwrap();
        let is_polled = link.urgency(Half::Send, &replica) != Urgency::None;
        !is_polled || !matches!(link.poll_send(&replica, Path::default(), Now::default()), Err(Error::OverQuota))
    };
    (0..4).take_while(is_taken).count()
}

#[test]
fn a_link_keeps_only_so_much_of_what_its_peer_claims() {
    let messages: [fn(u64) -> ToSender; 5] = [
        |lot| ToSender::Transactions(made_up_runs(lot)),
        |lot| ToSender::Shown(made_up_runs(lot)),
        |lot| ToSender::Want { spans: Vec::new(), knowledge: made_up_runs(lot), staged: Vec::new() },
        |lot| ToSender::Want { spans: specks(lot), knowledge: Knowledge::default(), staged: Vec::new() },
        |lot| ToSender::Stop { spans: specks(lot), batches_sent: 0 },
    ];
    for (index, message) in messages.into_iter().enumerate() {
        assert!((1..=2).contains(&count_taken(message, None)), "message {index}");
        assert_eq!(count_taken(message, Some(4 * LOT_ACTORS)), 4, "message {index} under a higher quota");
    }
}
