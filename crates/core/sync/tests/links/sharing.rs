//! A home makes one window for all the ships that hold a busy tag.

use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::Spans;
use cellmesh_sim::TaskKind;
use cellmesh_sync::{Counters, Pace};

use crate::net::{Net, tag};
use crate::oversize::noise;
use crate::versions::{Change, FIRST_COUNT};

const HOME: usize = 0;
const SHIPS: Range<usize> = 1..7;
const STEP: Duration = Duration::from_millis(100);

/// Each ship holds a tag of its own too. Small windows count as heavy, so that the tests are quick.
fn fleet() -> Net {
    let mut net = Net::new(SHIPS.end, 64 << 20);
    (net.config.pace, net.holders) = (Pace::FIELD, SHIPS.collect());
    (net.config.sharing.window_bytes_min, net.config.sharing.repeated_share_max) = (4 << 10, 0.25);
    SHIPS.for_each(|ship| connect(&mut net, ship));
    net
}

fn connect(net: &mut Net, ship: usize) {
    net.connect(HOME, ship);
    let held = Spans::from_iter([tag("stock"), tag(&format!("ship-{ship}"))]);
    [(HOME, ship), (ship, HOME)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans(held.clone()));
}

/// All cells count and reset for so many steps, and something else happens before each.
fn work(net: &mut Net, steps: u64, mut before: impl FnMut(&mut Net, u64)) {
    for step in 0..steps {
        before(net, step);
        for cell in net.all() {
            let (turn, part) = (net.now.as_millis() as u64 / 100 + cell as u64, vec![200 + cell as u8]);
            let value = turn.to_be_bytes().into();
            let change =
                if turn.is_multiple_of(7) { Change::Reset(0, part, value) } else { Change::Count(0, part, value) };
            net.write(cell, &format!("{{stock}}:{}", turn % 13), change);
        }
        net.set(HOME, &format!("{{ship-{}}}:log", SHIPS.start + step as usize % SHIPS.len()), &step.to_be_bytes());
        net.run(STEP);
    }
}

/// What each ship's link has sent meanwhile.
fn count(net: &mut Net, steps: u64, before: impl FnMut(&mut Net, u64)) -> Vec<Counters> {
    let all = |net: &Net| Vec::from_iter(SHIPS.map(|ship| net.counters(HOME, ship)));
    let old = all(net);
    work(net, steps, before);
    let since = |(new, old): (Counters, Counters)| Counters {
        tail_frames_sent: new.tail_frames_sent - old.tail_frames_sent,
        shared_frames_sent: new.shared_frames_sent - old.shared_frames_sent,
        chunks_sent: new.chunks_sent - old.chunks_sent,
        frames_rejected: new.frames_rejected - old.frames_rejected,
        pieces_confirmed: new.pieces_confirmed - old.pieces_confirmed,
    };
    all(net).into_iter().zip(old).map(since).collect()
}

fn busy_fleet() -> Net {
    let mut net = fleet();
    work(&mut net, 60, |_, _| ());
    net
}

/// Holds every cell against the oracle.
fn finish(mut net: Net) {
    net.catch_up();
    assert!(SHIPS.map(|ship| net.counters(HOME, ship).frames_rejected).all(|count| count == 0));
    assert_eq!(net.cells[HOME].budget.repair_count(), 0);
}

#[test]
fn every_ship_gets_one_shared_window_a_second_and_its_own_tag_with_no_backlog() {
    let mut net = busy_fleet();
    let has_no_backlog = |net: &mut Net, _| {
        for ship in SHIPS {
            assert_eq!(net.cells[ship].ends[&HOME].link.status(&net.cells[ship].replica).incoming.bytes, 0);
        }
    };
    for sent in count(&mut net, 50, has_no_backlog) {
        assert_eq!((sent.shared_frames_sent, sent.tail_frames_sent), (5, 10));
    }
    finish(net);
}

#[test]
fn windows_are_not_shared_among_few_or_while_they_are_light() {
    for (links_min, window_bytes_min) in [(SHIPS.len() + 1, 1), (1, 1 << 20)] {
        let mut net = fleet();
        (net.config.sharing.links_min, net.config.sharing.window_bytes_min) = (links_min, window_bytes_min);
        for ship in SHIPS {
            net.cut(HOME, ship);
            connect(&mut net, ship);
        }
        assert!(count(&mut net, 50, |_, _| ()).iter().all(|sent| sent.shared_frames_sent == 0));
    }
}

#[test]
fn a_hurried_link_sends_at_once_and_cuts_the_others_windows_only_a_little() {
    let mut net = busy_fleet();
    let sent = count(&mut net, 50, |net, step| {
        net.set(HOME, "{stock}:awaited", &step.to_be_bytes());
        let awaited = net.cells[HOME].replica.published().knowledge.least(&tag("stock"));
        net.link(HOME, SHIPS.start).hurry();
        net.run(STEP / 2);
        assert!(net.link(HOME, SHIPS.start).confirms(&tag("stock"), &awaited), "in step {step}");
    });
    for sent in &sent[1..] {
        assert!((7..=24).contains(&sent.shared_frames_sent), "{sent:?}");
        assert!(sent.tail_frames_sent - sent.shared_frames_sent <= 12, "{sent:?}");
    }
    finish(net);
}

#[test]
fn a_hurried_link_is_confirmed_at_once_as_it_joins_the_crowd() {
    let mut net = fleet();
    work(&mut net, 40, |net, step| {
        let awaited = net.cells[HOME].replica.published().knowledge.least(&tag("stock"));
        if step >= 30 {
            net.link(HOME, SHIPS.start).hurry();
            net.run(STEP);
            assert!(net.link(HOME, SHIPS.start).confirms(&tag("stock"), &awaited), "in step {step}");
        }
    });
}

#[test]
fn links_that_are_all_hurried_each_second_still_share() {
    let mut net = busy_fleet();
    let hurry = |net: &mut Net, step| SHIPS.filter(|_| step % 10 == 5).for_each(|ship| net.link(HOME, ship).hurry());
    assert!(count(&mut net, 50, hurry).iter().all(|sent| sent.shared_frames_sent >= 8));
    finish(net);
}

#[test]
fn links_that_are_all_hurried_early_in_each_second_still_share() {
    let mut net = busy_fleet();
    let hurry = |net: &mut Net, step| SHIPS.filter(|_| step % 10 == 1).for_each(|ship| net.link(HOME, ship).hurry());
    for sent in count(&mut net, 50, hurry) {
        assert!(sent.shared_frames_sent >= 5, "{sent:?}");
    }
    finish(net);
}

#[test]
fn the_ships_of_a_late_home_stay_in_their_shared_windows() {
    let mut net = busy_fleet();
    let hold_up = |net: &mut Net, step| net.hold(HOME, TaskKind::Send, step % 80 < 70);
    for sent in count(&mut net, 160, hold_up) {
        let own_tags = sent.tail_frames_sent - sent.shared_frames_sent;
        assert!(sent.shared_frames_sent >= 2 && own_tags <= sent.shared_frames_sent, "{sent:?}");
    }
    finish(net);
}

/// A known bug: see `journal/a-late-crowd.md`.
#[test]
#[should_panic(expected = "windows of its own")]
fn known_bug_a_home_that_merges_its_ships_windows_in_bursts_makes_them_windows_of_their_own() {
    let mut net = busy_fleet();
    // Each ship's last seconds arrive together, as from the queue of a late home.
    let bunch = |net: &mut Net, step: u64| {
        let ship = SHIPS.start + (step / 10) as usize % SHIPS.len();
        step.is_multiple_of(10).then(|| net.congest(ship, HOME, Duration::from_secs(5)));
    };
    work(&mut net, 60, bunch);
    for sent in count(&mut net, 60, bunch) {
        assert!(sent.shared_frames_sent >= 6, "a link made windows of its own: {sent:?}");
    }
}

#[test]
fn links_with_little_memory_share_the_windows_of_a_key_that_keeps_changing() {
    let mut net = fleet();
    (net.config.share_bytes_min, net.config.share_bytes_max) = (128 << 10, 128 << 10);
    for ship in SHIPS {
        net.cut(HOME, ship);
        connect(&mut net, ship);
    }
    let rewrite = |net: &mut Net, step: u64| {
        let parts = Vec::from_iter(FIRST_COUNT + 10..=u8::MAX);
        (0..4).for_each(|_| net.write(HOME, "{stock}:hot", Change::Count(0, parts.clone(), step.to_be_bytes().into())));
    };
    work(&mut net, 60, rewrite);
    for sent in count(&mut net, 50, rewrite) {
        assert_eq!((sent.shared_frames_sent, sent.tail_frames_sent), (5, 10));
    }
    finish(net);
}

#[test]
fn a_link_that_is_out_of_step_takes_all_of_a_window_whose_items_repeat() {
    let (mut net, last) = (busy_fleet(), SHIPS.end - 1);
    let rejoin = |net: &mut Net, step| {
        if step == 1 {
            net.cut(HOME, last);
            connect(net, last);
        }
    };
    work(&mut net, 20, rejoin);
    assert_eq!(net.counters(HOME, last).shared_frames_sent, 2);
    finish(net);
}

#[test]
fn a_ship_that_writes_much_is_sent_none_of_that_back() {
    let mut net = busy_fleet();
    let upload = |net: &mut Net, step| {
        (0..20_u64)
            .for_each(|key| net.set(SHIPS.start, &format!("{{stock}}:new:{step}:{key}"), &noise(step << 8 | key, 100)));
    };
    work(&mut net, 20, upload);
    let sent = count(&mut net, 50, upload);
    assert_eq!(sent[0].shared_frames_sent, 0);
    assert!(sent[1..].iter().all(|sent| sent.shared_frames_sent == 5), "{sent:?}");
    finish(net);
}

#[test]
fn a_returning_ships_backlog_reaches_the_others_in_shared_windows_and_it_then_joins_them() {
    let mut net = busy_fleet();
    net.cut(HOME, SHIPS.start);
    net.limits.replica.history_bytes = 1;
    let disk = net.cells[SHIPS.start].disk.clone();
    net.restart(SHIPS.start, disk);
    work(&mut net, 20, |net, step| {
        (0..30_u64)
            .for_each(|key| net.set(SHIPS.start, &format!("{{stock}}:dark:{step}:{key}"), &noise(step << 8 | key, 20)));
    });
    connect(&mut net, SHIPS.start);
    for sent in &count(&mut net, 50, |_, _| ())[1..] {
        assert_eq!(sent.tail_frames_sent - sent.shared_frames_sent, 5, "only its own tag's: {sent:?}");
    }
    assert!(net.counters(SHIPS.start, HOME).chunks_sent > 0);
    assert!(count(&mut net, 50, |_, _| ())[0].shared_frames_sent >= 5);
    finish(net);
}

#[test]
fn a_link_joins_the_crowd_while_another_ships_backlog_keeps_coming() {
    let (mut net, returning, joining) = (busy_fleet(), SHIPS.start, SHIPS.start + 1);
    [returning, joining].into_iter().for_each(|ship| net.cut(HOME, ship));
    net.limits.replica.history_bytes = 1;
    let disk = net.cells[returning].disk.clone();
    net.restart(returning, disk);
    (0..5000_u64).for_each(|key| net.set(returning, &format!("{{stock}}:dark:{key}"), &noise(key, 450)));
    connect(&mut net, returning);
    net.link(returning, HOME).set_rate_limit(Some(200_000));
    work(&mut net, 10, |_, _| ());
    // What is written between two chunks is too light by itself.
    net.config.sharing.window_bytes_min = 16 << 10;
    connect(&mut net, joining);
    work(&mut net, 40, |_, _| ());
    let sent = count(&mut net, 40, |_, _| ())[1];
    assert!(net.cells[HOME].ends[&returning].link.backlog_time() > Duration::ZERO, "the backlog lasts");
    assert_eq!(sent.tail_frames_sent - sent.shared_frames_sent, 4, "only its own tag's: {sent:?}");
    finish(net);
}

#[test]
fn a_link_too_slow_for_shared_windows_makes_its_own_and_holds_up_no_other() {
    let mut net = busy_fleet();
    net.link(HOME, SHIPS.start).set_rate_limit(Some(70));
    let sent = count(&mut net, 100, |_, _| ());
    assert_eq!(sent[0].shared_frames_sent, 0);
    assert!(sent[1..].iter().all(|sent| sent.shared_frames_sent == 10), "{sent:?}");
    net.link(HOME, SHIPS.start).set_rate_limit(None);
    work(&mut net, 80, |_, _| ());
    assert_eq!(count(&mut net, 50, |_, _| ())[0].shared_frames_sent, 5);
    finish(net);
}

#[test]
fn a_large_value_crosses_in_pieces_and_sharing_goes_on_after_it() {
    let mut net = busy_fleet();
    net.set(HOME, "{stock}:photo", &noise(1, 300_000));
    work(&mut net, 70, |_, _| ());
    assert!(count(&mut net, 50, |_, _| ()).iter().all(|sent| sent.shared_frames_sent == 5));
    finish(net);
}

#[test]
fn a_window_of_many_batches_is_cut_once_for_all() {
    let mut net = fleet();
    (net.config.batch_bytes_min, net.config.batch_bytes_max) = (400, 400);
    for ship in SHIPS {
        net.cut(HOME, ship);
        connect(&mut net, ship);
    }
    work(&mut net, 60, |_, _| ());
    assert!(count(&mut net, 50, |_, _| ()).iter().all(|sent| sent.shared_frames_sent >= 20));
    finish(net);
}
