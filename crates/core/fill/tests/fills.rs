//! A new home and its givers, on disks in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Actor, Now, Position, RING, Spans};
use cellmesh_fill::{Config, FillLink, Fills, Role};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Replica};

const KEY_COUNT: usize = 2000;
const TICK: Duration = Duration::from_millis(10);

struct Line {
    taker: FillLink,
    giver: FillLink,
    /// The giver's messages, of which one arrives in so many ticks.
    queued: VecDeque<Bytes>,
    ticks_per_message: u32,
}

fn open(actor: u64) -> Arc<Replica> {
    MemoryDisk::default().open(Default::default(), Actor(actor)).expect("the disk opens").into()
}

/// How long a fill of about 100 messages takes, from givers of these speeds. The first is asked first.
fn time_to_fill(piece_bytes: u64, speeds: &[u32]) -> Duration {
    let (home, new, all) = (open(1), open(2), Spans::from([RING.clone()]));
    let at = |tick: u32| Now { uptime: TICK * tick, unix_ms: 1_000_000 };
    home.set_served(vec![Position(0)..=Position(u64::MAX)]);
    home.set_accepted(all.clone());
    for key in (0..KEY_COUNT).map(|index| format!("{index:020}")) {
        home.execute(&[key.as_bytes()], Access::Write, at(0), |keys, _| keys[0].put(b"", b"", 0, key.as_str().into()))
            .expect("the write is taken");
    }
    home.trim_log().expect("the disk works");
    new.reserve_for_fills(&all);
    let (piece_bytes_min, piece_bytes_max) = (piece_bytes, piece_bytes);
    let config = Config { span_bytes_min: 1, piece_bytes_min, piece_bytes_max, chunk_bytes: 1200, ..Config::default() };
    let (taking, giving) = (Fills::new(config), Fills::new(config));
    let mut lines = Vec::from_iter(speeds.iter().map(|&ticks_per_message| {
        let (taker, giver) = (FillLink::new(&taking, new.clone()), FillLink::new(&giving, home.clone()));
        giver.set_offered(Some(Spans::new()));
        Line { taker, giver, queued: VecDeque::new(), ticks_per_message }
    }));
    let mut tick = 0;
    while !new.reserved().is_empty() {
        tick += 1;
        assert!(tick < 100_000, "the fill never ends");
        for (index, Line { taker, giver, queued, ticks_per_message }) in lines.iter_mut().enumerate() {
            taker.set_offered((index == 0 || tick > 2 * speeds[0]).then(|| all.clone()));
            for message in taker.poll(Role::Take, 0, at(tick)).expect("the giver is sound").messages {
                giver.handle_message(&message).expect("the taker is sound");
            }
            queued.extend(giver.poll(Role::Give, 0, at(tick)).expect("the taker is sound").messages);
            if let Some(message) = queued.pop_front_if(|_| tick.is_multiple_of(*ticks_per_message)) {
                taker.handle_message(&message).expect("the giver is sound");
            }
        }
    }
    for key in (0..KEY_COUNT).map(|index| format!("{index:020}")) {
        assert_eq!(new.unit(key.as_bytes(), b""), home.unit(key.as_bytes(), b""));
    }
    TICK * tick
}

#[test]
fn a_fill_does_not_wait_for_a_home_that_trickles() {
    for piece_bytes in [50_000, 1 << 20] {
        let time = time_to_fill(piece_bytes, &[100, 1]);
        assert!(time < Duration::from_secs(6), "{time:?}");
    }
}

#[test]
fn two_slow_homes_do_not_pass_a_piece_back_and_forth() {
    assert!(time_to_fill(1 << 20, &[20, 20]) < time_to_fill(1 << 20, &[20]) + Duration::from_secs(5));
}
