//! Links under writes that never pause.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::time::Duration;

use cellmesh_crdt::{Key, Now, RING, Spans};
use cellmesh_replica::{Access, Notes, Replica};
use cellmesh_sync::{Background, Budget, Pace};

use crate::costs::{LONG_HISTORY, NO_HISTORY, fill};
use crate::net::{Net, TICK, everything, tag};

fn is_caught_up(net: &Net, from: usize, to: usize) -> bool {
    let (cell, end) = (&net.cells[from], &net.cells[from].ends[&to]);
    cell.ahead.is_caught_up(end.connection, end.link.status(&cell.replica).caught_up, net.clock(from))
}

/// Writes a key at a cell in each tick, and returns at how many of them the link of cell 0 kept up.
fn write_for(net: &mut Net, cell: usize, key: &str, seconds: u32) -> usize {
    let ticks = (Duration::from_secs(seconds.into()).div_duration_f64(TICK)) as u32;
    let look = |tick: &u32| {
        net.set(cell, key, &tick.to_le_bytes());
        net.tick();
        is_caught_up(net, 0, 1)
    };
    (0..ticks).filter(look).count()
}

fn set_spans(net: &mut Net, spans: Spans) {
    net.link(0, 1).set_spans(spans.clone());
    net.link(1, 0).set_spans(spans);
}

#[test]
fn a_link_under_steady_writes_is_caught_up_however_rarely_it_is_asked() {
    for ticks_between_looks in [1, 700] {
        let mut net = Net::new(2, LONG_HISTORY);
        net.config.pace = Pace::FIELD;
        net.connect(0, 1);
        for tick in 1..=2800_u32 {
            net.set(0, "hot", &tick.to_le_bytes());
            net.tick();
            assert!(!net.is_caught_up());
            if tick % ticks_between_looks == 0 && !(500..700).contains(&tick) {
                assert_eq!(is_caught_up(&net, 0, 1), tick >= 700, "at tick {tick}");
            }
        }
        // Once the writes have stopped, the last of them counts again.
        net.delay = Duration::from_secs(60);
        net.set(0, "hot", b"last");
        net.run(Duration::from_secs(2));
        assert!(!is_caught_up(&net, 0, 1));
    }
}

#[test]
fn a_link_keeps_up_though_its_windows_take_several_batches() {
    let mut net = Net::new(2, LONG_HISTORY);
    (net.config.pace, net.config.batch_bytes_min, net.config.batch_bytes_max) = (Pace::FIELD, 1, 1);
    net.connect(0, 1);
    let mut has_kept_up = false;
    for tick in 0..1000_u32 {
        net.set(0, &format!("key{}", tick % 8), &tick.to_le_bytes());
        net.tick();
        has_kept_up |= is_caught_up(&net, 1, 0);
    }
    assert!(has_kept_up);
}

#[test]
fn a_receiver_whose_turns_come_more_slowly_than_windows_stays_close_behind() {
    for is_in_core in [false, true] {
        let mut net = Net::new(2, LONG_HISTORY);
        net.config.is_in_core = is_in_core;
        net.merges_every.insert(1, Duration::from_millis(100));
        net.connect(0, 1);
        write_for(&mut net, 0, "hot", 20);
        let lag = net.catch_up();
        assert!(lag < Duration::from_secs(2), "{lag:?}");
    }
}

#[test]
fn a_link_stops_keeping_up_when_it_stalls() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    assert!(write_for(&mut net, 0, "hot", 5) > 0);
    net.delay = Duration::from_secs(60);
    write_for(&mut net, 0, "hot", 4);
    assert_eq!(write_for(&mut net, 0, "hot", 2), 0);
}

#[test]
fn a_link_keeps_up_though_a_span_left_it_between_two_looks() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    assert!(write_for(&mut net, 0, "{east}hot", 5) > 0);
    set_spans(&mut net, Spans::from_iter([tag("east")]));
    net.run(Duration::from_millis(200));
    assert!(write_for(&mut net, 0, "{east}hot", 1) > 0);
}

#[test]
fn a_link_does_not_keep_up_while_it_lacks_what_the_peer_had_in_a_new_span() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.set(1, "{west}old", b"1");
    net.connect(0, 1);
    set_spans(&mut net, Spans::from_iter([tag("east")]));
    assert!(write_for(&mut net, 0, "{east}hot", 5) > 0);
    // The bulk lane from the peer stalls, and the other goes on.
    net.cells[1].ends.get_mut(&0).expect("it is listed").bulk_free_at = net.now + Duration::from_secs(2);
    set_spans(&mut net, everything());
    net.run(Duration::from_millis(200));
    assert_eq!(write_for(&mut net, 0, "{east}hot", 1), 0);
    assert!(write_for(&mut net, 0, "{east}hot", 2) > 0);
}

/// Threads so starved that, during each job, the cell takes more writes than its history holds.
struct Starved(Arc<Replica>, Now);

impl Background for Starved {
    fn run(&self, job: &mut (dyn FnMut() + Send), meanwhile: &mut dyn FnMut()) {
        let Self(replica, now) = self;
        let history_end = replica.published().history.end;
        meanwhile();
        while replica.published().history.start <= history_end {
            let put = |keys: &mut [&mut dyn Key], _: &mut Notes| keys[0].put(b"", b"", 1, [0; 1000][..].into());
            replica.execute(&[b"hot"], Access::Write, *now, put).expect("the write is taken");
            replica.settle().expect("the write is saved");
            meanwhile();
        }
        job();
    }

    fn slowdown(&self) -> f32 {
        50.0
    }
}

#[test]
fn a_link_that_waits_for_a_processor_keeps_its_place_in_history() {
    let mut net = Net::new(2, 1 << 20);
    net.cells[0].budget =
        Budget::with(64 << 20, Arc::new(Starved(net.cells[0].replica.clone(), net.clock(0))), Default::default());
    net.connect(0, 1);
    net.run(Duration::from_secs(1));
    fill(&mut net, 0, "key", 100, 5000);
    net.run(Duration::from_secs(5));
    assert!(net.cells[0].replica.published().history.start > 100, "no job was starved");
    assert!(net.is_caught_up());
    assert_eq!(net.counters(0, 1).chunks_sent, 0);
}

#[test]
fn a_link_that_waits_for_its_turn_keeps_its_place_in_history() {
    let mut net = Net::new(2, NO_HISTORY);
    net.connect(0, 1);
    net.run(Duration::from_secs(1));
    for index in 0..100 {
        net.set(0, &format!("key{index}"), &[0; 1000]);
        net.cells[0].ends[&1].link.mind_history(&net.cells[0].replica);
    }
    net.catch_up();
    assert_eq!(net.counters(0, 1).chunks_sent, 0);
}

#[derive(Default)]
struct Wakes(AtomicUsize);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[test]
fn a_link_waits_for_a_span_between_polls_and_holds_up_no_other_once_it_has_ended() {
    for has_ended in [false, true] {
        let (mut net, wakes) = (Net::new(2, LONG_HISTORY), Arc::<Wakes>::default());
        net.connect(0, 1);
        net.run(Duration::from_secs(1));
        net.link(1, 0).set_merge_waker(wakes.clone().into());
        let ask = |net: &Net| net.cells[1].replica.ask_for_turn(&RING, false, Waker::noop());
        let first = ask(&net);
        net.set(0, "key", b"value");
        net.run(Duration::from_secs(1));
        let last = ask(&net);
        drop(first);
        assert_eq!((net.payloads(1, "key").len(), wakes.0.load(Relaxed), last.has_come()), (0, 1, false));
        if has_ended {
            net.link(1, 0).leave_line();
        } else {
            net.wake_link(1, 0);
            net.catch_up();
        }
        assert_eq!((net.payloads(1, "key").len(), last.has_come()), (usize::from(!has_ended), true));
    }
}

fn count_keys(net: &Net, cell: usize, prefix: &str, keys: usize) -> usize {
    let unit = |index| net.cells[cell].replica.unit(format!("{prefix}:{index}").as_bytes(), &[0; 4]);
    (0..keys).filter(|index| unit(*index).is_ok_and(|unit| unit.is_some())).count()
}

/// Writes half as much again as a link of 250 kB/s carries.
fn overfill(net: &mut Net, prefix: &str, seconds: u64) {
    for tenth in 0..10 * seconds {
        fill(net, 0, &format!("{prefix}:{tenth}"), 19, 2000);
        net.run(Duration::from_millis(100));
    }
}

#[test]
fn every_backlog_ends_behind_more_urgent_writes_that_fill_the_link() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = Net::new(2, history_bytes);
        net.connect(0, 1);
        net.catch_up();
        net.cut(0, 1);
        fill(&mut net, 0, "{long}", 2000, 2000);
        fill(&mut net, 0, "{mid}", 50, 2000);
        fill(&mut net, 0, "{low}", 50, 2000);
        fill(&mut net, 0, "{stock}", 500, 2000);
        net.bytes_per_second = 250_000;
        net.connect(0, 1);
        net.link(0, 1).set_priorities(&[(tag("stock"), 3), (tag("long"), 2), (tag("mid"), 1)]);
        overfill(&mut net, "{stock}", 30);
        assert_eq!(["{mid}", "{low}"].map(|prefix| count_keys(&net, 1, prefix, 50)), [50, 50], "{history_bytes}");
    }
}

#[test]
fn a_backlog_ends_behind_another_link_that_fills_their_line() {
    let mut net = Net::new(3, NO_HISTORY);
    (net.config.shares_line, net.bytes_per_second) = (true, 250_000);
    fill(&mut net, 0, "{stock}", 2000, 2000);
    for (home, name) in [(2, "stock"), (1, "low")] {
        (name == "low").then(|| fill(&mut net, 0, "{low}", 50, 2000));
        net.connect(0, home);
        [(0, home), (home, 0)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans([tag(name)].into()));
        net.link(0, home).set_priorities(&[(tag("stock"), 1)]);
        net.run(Duration::from_secs(1));
    }
    overfill(&mut net, "{stock}", 30);
    assert_eq!(count_keys(&net, 1, "{low}", 50), 50);
}
