//! A key that crosses in pieces shows all at once, and its pieces outlast cuts, restarts and changes of home.

use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Now, Position, RING, Span, Spans};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Access, Config, JournalLimits, Origin, Refusal};
use cellmesh_sim::TaskKind;
use cellmesh_sync::Trouble;

use crate::forgotten::upgrade;
use crate::net::{Net, TICK, everything};
use crate::oversize::noise;
use crate::versions::Change;

const KEY: &str = "manifest";
const MEMBERS: u32 = 4_000;
const LOOK_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(120);

fn span() -> Span {
    Border::around_key(Position::of(KEY.as_bytes()), KEY.as_bytes())
}

/// Successive writes lie all over the key.
fn member(number: u32) -> u32 {
    number.wrapping_mul(2_654_435_761)
}

fn put(net: &mut Net, cell: usize, number: u32) {
    net.write(cell, KEY, Change::Put(member(number), 0, noise(number.into(), 40)[..].into()));
}

/// The first cell has a key that takes about five seconds to cross a link.
fn filled(cells: usize, history_bytes: usize) -> Net {
    let mut net = Net::new(cells, history_bytes);
    net.bytes_per_second = 40_000;
    (0..MEMBERS).for_each(|number| put(&mut net, 0, number));
    net
}

fn is_staged(net: &Net, cell: usize) -> bool {
    !net.cells[cell].replica.staged_keys(&RING).is_empty()
}

/// Carries about half of the key, and cuts the link.
fn carry_half(net: &mut Net, from: usize, to: usize) {
    net.connect(from, to);
    net.run(Duration::from_millis(2_500));
    net.cut(from, to);
    assert!(is_staged(net, to), "no piece has arrived");
}

fn run_until(net: &mut Net, what: &str, is_done: impl Fn(&Net) -> bool) {
    let end = net.now + PATIENCE;
    while !is_done(net) {
        assert!(net.now < end, "never: {what}");
        net.tick();
    }
}

fn bytes_of_one_crossing() -> usize {
    let mut net = filled(2, 1);
    net.connect(0, 1);
    net.catch_up();
    net.take_bytes()
}

#[test]
fn a_key_that_is_written_all_the_time_arrives_and_shows_its_writes_in_order() {
    for (history_bytes, writes_per_look) in [(1, 1), (1, 20), (64 << 10, 1), (64 << 10, 20), (64 << 20, 20)] {
        let mut net = filled(3, history_bytes);
        [1, 2].into_iter().for_each(|cell| net.connect(cell - 1, cell));
        let (mut count, mut shown) = (MEMBERS, [0; 2]);
        while shown[1] < MEMBERS + 200 {
            assert!(net.now < PATIENCE, "{shown:?} of {count} have arrived, with {history_bytes} bytes of history");
            (count..count + writes_per_look).for_each(|number| put(&mut net, 0, number));
            count += writes_per_look;
            net.run(LOOK_GAP);
            shown = [1, 2].map(|cell| {
                let shown = net.payloads(cell, KEY).len() as u32;
                let unit = |number: u32| net.cells[cell].replica.unit(KEY.as_bytes(), &member(number).to_be_bytes());
                assert!((0..shown).all(|number| unit(number).unwrap().is_some()), "a write shows without earlier ones");
                shown
            });
        }
        net.catch_up();
        assert!(!is_staged(&net, 1) && !is_staged(&net, 2));
    }
}

#[test]
fn a_staged_piece_is_not_confirmed_until_it_shows() {
    let mut net = filled(2, 1);
    net.connect(0, 1);
    let mut has_staged = false;
    while !net.is_caught_up() {
        assert!(net.now < PATIENCE, "the key was never confirmed");
        net.tick();
        has_staged |= is_staged(&net, 1);
        let confirmed = net.cells[0].ends[&1].link.confirmed().within(&span());
        assert!(net.cells[1].replica.latest(&span()).0.covers_all(&confirmed), "{confirmed:?} does not show");
    }
    assert!(has_staged && net.payloads(1, KEY).len() == MEMBERS as usize);
}

#[test]
fn a_cell_reads_and_writes_the_key_as_it_was_while_pieces_wait() {
    let mut net = filled(2, 1);
    put(&mut net, 1, MEMBERS);
    carry_half(&mut net, 0, 1);
    assert_eq!(net.payloads(1, KEY).len(), 1);
    net.write(1, KEY, Change::Clear);
    put(&mut net, 1, MEMBERS + 1);
    net.connect(0, 1);
    net.catch_up();
    assert_eq!([0, 1].map(|cell| net.payloads(cell, KEY).len()), [MEMBERS as usize + 1; 2]);
}

#[test]
fn pieces_outlast_cuts_and_crashes_of_both_ends() {
    let (once, mut net, mut cuts) = (bytes_of_one_crossing(), filled(2, 1), 0);
    while net.payloads(1, KEY).is_empty() {
        assert!(cuts < 8, "it starts over");
        net.connect(0, 1);
        net.run(Duration::from_millis(1_500));
        put(&mut net, 0, MEMBERS + cuts);
        let cell = cuts as usize % 2;
        net.cells[cell].disk.crash(cuts.into());
        net.restart(cell, net.cells[cell].disk.clone());
        cuts += 1;
    }
    net.connect(0, 1);
    net.catch_up();
    let bytes = net.take_bytes();
    assert!(cuts > 2 && bytes < once * 3 / 2, "{cuts} cuts took {bytes} bytes, and one crossing {once}");
}

#[test]
fn another_home_goes_on_from_the_pieces_of_the_first() {
    let (once, mut net) = (bytes_of_one_crossing(), filled(3, 1));
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    put(&mut net, 1, MEMBERS);
    carry_half(&mut net, 0, 2);
    net.take_bytes();
    net.connect(1, 2);
    net.catch_up();
    let bytes = net.take_bytes();
    assert!(bytes < once * 3 / 4, "the rest took {bytes} bytes, and all of it {once}");
    assert!(net.payloads(2, KEY).len() == MEMBERS as usize + 1 && !is_staged(&net, 2));
}

#[test]
fn a_home_that_is_behind_the_first_shows_its_own_state_whole() {
    let mut net = filled(3, 1);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    (MEMBERS..MEMBERS + 50).for_each(|number| put(&mut net, 0, number));
    carry_half(&mut net, 0, 2);
    // Its own pieces count after a cut, beside those that it cannot use.
    carry_half(&mut net, 1, 2);
    net.take_bytes();
    net.connect(1, 2);
    net.catch_up();
    assert!(net.take_bytes() < bytes_of_one_crossing() * 3 / 4);
    assert_eq!(net.payloads(2, KEY).len(), MEMBERS as usize);
    net.connect(0, 2);
    net.catch_up();
    assert!(net.payloads(2, KEY).len() == MEMBERS as usize + 50 && !is_staged(&net, 2));
}

#[test]
fn the_pieces_of_a_disk_that_is_lost_never_show_and_hold_up_no_other_write() {
    let mut net = filled(2, 1);
    carry_half(&mut net, 0, 1);
    net.restart(0, MemoryDisk::default());
    net.connect(0, 1);
    put(&mut net, 0, MEMBERS);
    put(&mut net, 1, MEMBERS + 1);
    net.catch_up();
    assert_eq!([0, 1].map(|cell| net.payloads(cell, KEY).len()), [2; 2]);
    net.run(Duration::from_secs(15));
    net.take_bytes();
    net.run(Duration::from_secs(15));
    assert_eq!(net.take_bytes(), 0, "the link is not silent");
}

#[test]
fn pieces_are_given_up_once_their_sender_has_long_added_none() {
    let mut net = filled(2, 1);
    carry_half(&mut net, 0, 1);
    net.restart(1, net.cells[1].disk.copy());
    let staged_after = |net: &mut Net, seconds| {
        net.run(Duration::from_secs(seconds));
        let replica = &net.cells[1].replica;
        replica.give_up_staged(Duration::from_secs(10), net.clock(1));
        (replica.staged_bytes() > 50_000, replica.notes(b"replica/stage", b"", 1).unwrap().len())
    };
    assert_eq!([staged_after(&mut net, 8), staged_after(&mut net, 4)], [(true, 1), (false, 0)]);
}

#[test]
fn pieces_are_not_given_up_because_the_clock_of_their_link_is_wrong() {
    let mut net = filled(2, 1);
    let look = |net: &Net| {
        let now = net.clock(1);
        net.cells[1].replica.give_up_staged(PATIENCE, Now { unix_ms: now.unix_ms + (1 << 40), ..now });
    };
    look(&net);
    carry_half(&mut net, 0, 1);
    look(&net);
    assert!(is_staged(&net, 1));
}

#[test]
fn a_sender_that_goes_on_from_pieces_starts_again_if_they_are_given_up() {
    for ticks in [5, 20, 200] {
        let mut net = filled(2, 1);
        carry_half(&mut net, 0, 1);
        net.connect(0, 1);
        net.run(ticks * TICK);
        net.cells[1].replica.give_up_staged(Duration::ZERO, net.clock(1));
        assert!(net.cells[1].replica.given_up_count() > 0);
        run_until(&mut net, "the key has come", |net| net.payloads(1, KEY).len() == MEMBERS as usize);
    }
}

#[test]
fn a_dropped_range_takes_its_pieces_with_it() {
    let mut net = filled(2, 1);
    carry_half(&mut net, 0, 1);
    let replica = &net.cells[1].replica;
    replica.set_served(Vec::new());
    replica.drop_range(Position(0)..=Position(u64::MAX), Vec::new()).and_then(|_| replica.settle()).unwrap();
    net.restart(1, net.cells[1].disk.copy());
    assert!(!is_staged(&net, 1) && net.cells[1].replica.notes(b"replica/stage", b"", 1).unwrap().is_empty());
}

/// The second cell has merged some of the key's pieces, and its driver does not get to the rest.
fn in_mid_merge() -> Net {
    let mut net = filled(3, 1);
    net.hold(1, TaskKind::MergeStaged, true);
    net.connect(0, 1);
    run_until(&mut net, "the key is shut", |net| net.cells[1].replica.is_shut(&span()));
    net.run(10 * TICK);
    assert!(net.cells[1].replica.published().knowledge.cut_keys().eq([span()]));
    net
}

fn try_to_read(net: &Net, key: &str) -> Result<(), Refusal> {
    net.cells[1].replica.execute(&[key.as_bytes()], Access::Read, net.clock(1), |_, _| ()).map(drop)
}

#[test]
fn commands_wait_while_the_pieces_merge_and_other_keys_go_on() {
    let mut net = in_mid_merge();
    net.set(0, "other", b"value");
    put(&mut net, 0, MEMBERS);
    net.connect(1, 2);
    net.run(Duration::from_secs(10));
    assert_eq!([KEY, "other"].map(|key| try_to_read(&net, key)), [Err(Refusal::Busy), Ok(())]);
    assert_eq!([KEY, "other"].map(|key| net.payloads(2, key).len()), [0, 1], "a part was passed on");
    net.hold(1, TaskKind::MergeStaged, false);
    net.catch_up();
    assert_eq!(net.payloads(2, KEY).len(), MEMBERS as usize + 1);
}

/// See `journal/bugs/whole-1-a-large-key-is-shut-while-it-merges.md`.
#[test]
#[should_panic(expected = "the key is refused")]
fn known_bug_a_key_is_shut_for_as_long_as_its_pieces_take_to_merge() {
    assert_eq!(try_to_read(&in_mid_merge(), KEY), Ok(()), "the key is refused");
}

#[test]
fn a_start_serves_other_keys_while_it_finishes_the_merge_that_a_crash_cut_short() {
    for seed in 0..4 {
        let mut net = in_mid_merge();
        net.cells[1].disk.crash(seed);
        net.restart(1, net.cells[1].disk.clone());
        assert_eq!([KEY, "other"].map(|key| try_to_read(&net, key)), [Err(Refusal::Busy), Ok(())]);
        net.hold(1, TaskKind::MergeStaged, false);
        run_until(&mut net, "the key is open", |net| try_to_read(net, KEY).is_ok());
        assert!(!is_staged(&net, 1));
        assert_eq!(net.payloads(1, KEY).len(), MEMBERS as usize);
    }
}

#[test]
fn a_disk_that_fills_in_mid_merge_refuses_the_key_until_there_is_room() {
    for restarts in [false, true] {
        let mut net = in_mid_merge();
        net.cut(0, 1);
        net.cells[1].set_fault(Fault::Full);
        if restarts {
            net.restart(1, net.cells[1].disk.clone());
        }
        _ = net.cells[1].replica.prepare_log();
        net.hold(1, TaskKind::MergeStaged, false);
        net.run(Duration::from_secs(2));
        let is_whole = !net.cells[1].replica.is_shut(&span());
        assert!(is_whole || try_to_read(&net, KEY) == Err(Refusal::DiskFull));
        assert!(try_to_read(&net, "other").is_ok());
        net.cells[1].set_fault(Fault::None);
        run_until(&mut net, "the key is open", |net| try_to_read(net, KEY).is_ok());
        assert_eq!(net.payloads(1, KEY).len(), MEMBERS as usize);
    }
}

#[test]
fn removals_that_the_sender_has_forgotten_reach_staged_pieces_too() {
    let mut net = filled(2, 1);
    carry_half(&mut net, 0, 1);
    (0..MEMBERS).step_by(7).for_each(|number| net.write(0, KEY, Change::Remove(member(number), 0)));
    upgrade(&mut net, 0);
    net.connect(0, 1);
    net.catch_up();
    assert_eq!(net.payloads(1, KEY), net.payloads(0, KEY));
}

/// The home replays the key's first pieces from history, and then sweeps on top of them, where the third cell cannot search.
#[test]
fn a_key_merges_though_its_sender_leaves_history_for_a_comparison() {
    let journal = JournalLimits { bytes_min: 0, ..Config::default().journal };
    let mut net = Net::with(3, Config { history_bytes: 64 << 20, shards: 4, journal, ..Config::default() });
    let [ship, home, third] = [0, 1, 2];
    (0..MEMBERS).for_each(|number| put(&mut net, ship, number));
    [ship, third].into_iter().for_each(|cell| net.connect(cell, home));
    net.catch_up();
    [ship, third].into_iter().for_each(|cell| net.cut(cell, home));
    (MEMBERS..2 * MEMBERS).for_each(|number| put(&mut net, ship, number));
    net.bytes_per_second = 40_000;
    carry_half(&mut net, ship, home);
    (0..MEMBERS).for_each(|number| net.write(ship, KEY, Change::Remove(member(number), 0)));
    upgrade(&mut net, ship);
    net.connect(ship, home);
    net.catch_up();
    net.cells[home].replica.trim_log().unwrap();
    (net.config.share_bytes_min, net.config.share_bytes_max) = (32 << 10, 32 << 10);
    net.config.waste_bytes_free = usize::MAX;
    net.connect(home, third);
    run_until(&mut net, "the key merges", Net::is_caught_up);
    assert_eq!(net.payloads(third, KEY), net.payloads(ship, KEY));
    assert!(net.counters(home, third).frames_rejected > 0, "no comparison was built on staged pieces");
    assert_eq!(net.cells[home].budget.repair_count(), 0);
}

#[test]
fn pieces_that_vanish_unknown_to_the_link_are_sent_again_and_that_is_counted() {
    for is_written_elsewhere in [false, true] {
        let mut net = filled(2, 64 << 10);
        net.connect(0, 1);
        net.run(Duration::from_millis(2_500));
        let (replica, position) = (net.cells[1].replica.clone(), Position::of(KEY.as_bytes()));
        replica.set_served(Vec::new());
        replica.set_accepted(Spans::new());
        replica.drop_range(position..=position, Vec::new()).unwrap();
        replica.set_accepted(everything());
        replica.set_served(vec![Position(0)..=Position(u64::MAX)]);
        while net.payloads(1, KEY).is_empty() {
            assert!(net.now < Duration::from_secs(30), "the key never came");
            is_written_elsewhere.then(|| net.set(0, "other", b"value"));
            net.run(LOOK_GAP);
        }
        assert_eq!(net.payloads(1, KEY), net.payloads(0, KEY));
        let repairs = net.cells[0].budget.take_repairs(net.cells[0].ends[&1].link.source());
        assert_eq!(Vec::from_iter(repairs.into_iter().map(|it| (it.span, it.trouble))), [(span(), Trouble::Stalled)]);
    }
}

#[test]
fn a_key_that_its_sender_has_only_in_part_for_good_arrives_all_at_once() {
    let mut net = filled(3, 64 << 20);
    let replica = &net.cells[0].replica;
    let records = replica.history(replica.published().history.start, usize::MAX).unwrap();
    let start = span().start..Border::at(Position::of(KEY.as_bytes()), KEY.as_bytes(), &[0xc0]);
    let written = records.iter().filter(|record| record.origin == Origin::Local && !record.keys.is_empty());
    let frames = Vec::<Frame>::from_iter(written.map(|record| record.frame(start.clone())));
    frames.iter().for_each(|frame| net.merge_in_part(1, frame));
    net.restart(1, {
        net.cells[1].replica.trim_log().unwrap();
        net.cells[1].disk.copy()
    });
    let count = net.payloads(1, KEY).len();
    carry_half(&mut net, 1, 2);
    net.connect(1, 2);
    while !net.is_caught_up() {
        assert!(net.now < PATIENCE, "the key never came");
        net.run(LOOK_GAP);
        assert!([0, count].contains(&net.payloads(2, KEY).len()), "a part of the part shows");
    }
    [1, 2].into_iter().for_each(|cell| put(&mut net, cell, MEMBERS + cell as u32));
    net.catch_up();
    assert_eq!([1, 2].map(|cell| net.payloads(cell, KEY).len()), [count + 2; 2]);
    net.connect(0, 2);
    net.catch_up();
    assert_eq!(net.payloads(1, KEY).len(), MEMBERS as usize + 2);
    assert!(net.cells.iter().all(|cell| cell.replica.uneven(&span()).is_empty()));
}

/// Runs commands at a cell. One with `#` is run for each of 2,000 members.
fn run(net: &mut Net, cell: usize, script: &str) {
    for line in script.split("; ") {
        for number in 0..if line.contains('#') { 2_000 } else { 1 } {
            let reply = net.read(cell, &line.replace('#', &format!("m{:x}", member(number))));
            assert!(reply.as_ref().is_some_and(|reply| !reply.starts_with("ERR")), "`{line}` gave {reply:?}");
            net.cells[cell].replica.settle().expect("the log is written");
        }
    }
}

/// The ship has the first script's writes, and is dark for the second and for five seconds. Then the reads there must
/// give what they gave before its return or what they give at the depot, at every look.
fn follow(before: &str, in_the_dark: &str, reads: &[&str]) {
    for history_bytes in [1, 64 << 20] {
        let mut net = Net::with(2, Config { history_bytes, shards: 4, ..Config::default() });
        (net.config.batch_bytes_min, net.config.batch_bytes_max) = (4 << 10, 4 << 10);
        run(&mut net, 0, before);
        net.connect(0, 1);
        run_until(&mut net, "the ship has the key", Net::is_caught_up);
        net.cut(0, 1);
        run(&mut net, 0, in_the_dark);
        net.run(Duration::from_secs(5));
        let look = |net: &Net, cell| Option::<Vec<_>>::from_iter(reads.iter().map(|line| net.read(cell, line)));
        let states = [1, 0].map(|cell| look(&net, cell));
        net.bytes_per_second = 20_000;
        net.connect(0, 1);
        run_until(&mut net, "the ship is back", |net| {
            let shown = look(net, 1);
            assert!(shown.is_none() || states.contains(&shown), "`{in_the_dark}`: {shown:?} is neither of {states:?}");
            net.is_caught_up()
        });
        assert_eq!(look(&net, 1), states[1]);
    }
}

#[test]
fn expired_members_never_return_while_their_removal_arrives() {
    let reads = ["HLEN k", "HEXISTS k m0", "EXISTS k"];
    follow("HSET k # 1; EXPIRE k 4", "HDEL k #", &reads);
    follow("HINCRBY k # 1; EXPIRE k 4", "DEL k", &reads);
}

#[test]
fn a_small_key_that_is_refilled_as_a_large_one_never_shows_its_expired_members() {
    follow("HSET k old 1; EXPIRE k 4", "DEL k; HSET k # 1", &["HLEN k", "HEXISTS k m0", "HEXISTS k old"]);
}

#[test]
fn a_large_key_that_is_overwritten_and_deleted_never_shows_its_expired_members() {
    for fill in ["HSET k # 1", "HINCRBY k # 1", "SADD k #"] {
        follow(&format!("{fill}; EXPIRE k 4"), "SET k text; DEL k", &["EXISTS k", "TYPE k"]);
    }
}

#[test]
fn a_key_that_is_deleted_where_it_was_never_large_never_shows_its_expired_members() {
    let mut net = Net::new(3, 1);
    (net.config.batch_bytes_min, net.config.batch_bytes_max) = (4 << 10, 4 << 10);
    for (script, peer) in [("HSET k # 1; HSET k last 1; EXPIRE k 30", 1), ("HDEL k #", 2)] {
        run(&mut net, 0, script);
        net.connect(0, peer);
        run_until(&mut net, "the peer has the key", Net::is_caught_up);
        net.cut(0, peer);
    }
    assert_eq!(["HLEN k", "DEL k"].map(|line| net.read(2, line).unwrap()), ["1"; 2]);
    net.run(Duration::from_secs(30));
    net.bytes_per_second = 20_000;
    net.connect(1, 2);
    run_until(&mut net, "the ship is back", |net| {
        assert!(net.read(1, "HLEN k").is_none_or(|count| count == "0"), "an expired member is back");
        net.is_caught_up()
    });
}

#[test]
fn members_that_are_replaced_stay_in_sight_while_their_successors_arrive() {
    let reads = ["SCARD k", "SISMEMBER k m0", "SISMEMBER k z"];
    follow("SADD k #; SADD k z; EXPIRE k 3600", "SADD next # more#; SADD next z; RENAME next k", &reads);
    follow("SADD k #; SADD k z; EXPIRE k 3600", "DEL k; SADD k # more#; SADD k z", &reads);
}

#[test]
fn a_deadline_that_is_set_while_pieces_wait_takes_none_of_them() {
    let mut net = Net::new(2, 1);
    net.bytes_per_second = 2_000;
    run(&mut net, 0, "SADD k #");
    run(&mut net, 1, "SADD k own");
    net.connect(0, 1);
    run_until(&mut net, "a piece has come", |net| is_staged(net, 1));
    run(&mut net, 1, "EXPIRE k 1");
    run_until(&mut net, "the key has come", Net::is_caught_up);
    net.run(Duration::from_secs(2));
    assert_eq!([0, 1].map(|cell| net.read(cell, "SCARD k").unwrap()), ["2000"; 2]);
}

#[test]
fn the_members_that_a_large_key_has_in_the_store_are_not_looked_up_one_by_one() {
    let mut net = filled(2, 1);
    net.bytes_per_second = 10_000_000;
    net.connect(0, 1);
    net.catch_up();
    net.cells[1].replica.trim_log().unwrap();
    net.restart(1, net.cells[1].disk.clone());
    (MEMBERS / 2..2 * MEMBERS).for_each(|number| put(&mut net, 0, number));
    let before = net.cells[1].disk.lookups();
    net.connect(0, 1);
    run_until(&mut net, "the link has caught up", Net::is_caught_up);
    let lookups = net.cells[1].disk.lookups() - before;
    assert!(lookups < MEMBERS as usize / 20, "{lookups} rows were looked up");
    assert_eq!(net.payloads(1, KEY), net.payloads(0, KEY));
}
