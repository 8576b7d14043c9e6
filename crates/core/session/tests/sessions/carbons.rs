//! A leader's last writes are on a second home only as carbons, and it, that home or both fail.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::TaskKind;
use itertools::{Itertools, iproduct};

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, Client, FIELD, STEP, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);

/// Keeps a cell's next writes to a hash tag out of carbons that count, until sync has brought this transaction over two ranges.
pub fn leave_to_sync(world: &mut World, cell: &str, tag: &str) {
    assert_eq!(world.run_at(cell, &format!("MSET {{{tag}}}joined 1 {{own}}joined 1")), "OK");
}

/// Returns the leader of a hash tag, whose sync has just stopped.
fn world_without_sync(copies: usize, tag: &str) -> (World, &'static str) {
    let mut world = World::meshed(copies);
    let leader = leader_among(&mut world, &CORES, tag);
    world.pass(SECOND);
    world.hold(leader, TaskKind::Send, true);
    (world, leader)
}

fn home_with_carbons(world: &World, leader: &str) -> &'static str {
    others(leader).into_iter().filter(|home| world[home].replica.has_carbons()).exactly_one().unwrap()
}

/// The replies of a leader that waits for no notice.
fn run_at_once(world: &mut World, leader: &str, commands: &str) -> String {
    let client = world.connect_to_cluster_port(leader);
    world.send(client, commands);
    world.pass(STEP * 8);
    world.take(client)
}

fn run_at_next_leader(world: &mut World, cells: &[&'static str], tag: &str, commands: &str) -> String {
    let leader = leader_among(world, cells, &format!("{{{tag}}}none"));
    run_at_cluster_port(world, leader, commands)
}

#[test]
fn the_next_leader_has_each_kind_of_write_that_sync_never_brought() {
    let (mut world, old) = world_without_sync(3, "t");
    world.hold(old, TaskKind::Send, false);
    assert_eq!(world.run_at(others(old)[0], "MSET {t}gone 1 {t}n 5; SADD {t}set a b"), "OK; 2");
    world.pass(SECOND);
    world.hold(old, TaskKind::Send, true);
    let script = r#"EVAL "return redis.call('SET', '{t}found', 'x')" 1 {t}"#;
    for (commands, replies) in [
        ("SET {t}k new; DEL {t}gone; INCR {t}n; INCR {t}n", "OK; 1; 6; 7"),
        ("MULTI; SREM {t}set a; HSET {t}hash f v; EXEC", "OK; QUEUED; QUEUED; [1 1]"),
        ("MESH ONCE token INCRBY {t}n 10", "17"),
    ] {
        assert_eq!(run_at_once(&mut world, old, commands), replies);
    }
    assert_eq!(run_at_cluster_port(&mut world, old, script), "OK");
    world.crash(old);
    let reads = "MGET {t}k {t}gone {t}n {t}found; SMEMBERS {t}set; HGET {t}hash f";
    assert_eq!(run_at_next_leader(&mut world, &others(old), "t", reads), "[new nil 17 x]; [b]; v");
    let writes = "MESH ONCE token INCRBY {t}n 10; DEL {t}k";
    assert_eq!(run_at_next_leader(&mut world, &others(old), "t", writes), "-UNCERTAIN; 1");
    world.hold(old, TaskKind::Send, false);
    world.start_meshed(old);
    for cell in CORES {
        assert_eq!(world.run_at(cell, reads), "[nil nil 17 x]; [b]; v", "{cell}");
    }
}

#[test]
fn a_carbon_is_answered_only_once_both_disks_have_it() {
    for is_leaders in [true, false] {
        let (mut world, leader) = world_without_sync(3, "k");
        let stuck = if is_leaders { vec![leader] } else { others(leader) };
        stuck.iter().for_each(|cell| world.stick_disk(cell, true));
        let client = world.connect_to_cluster_port(leader);
        world.send(client, "INCR k");
        world.pass(SECOND / 10);
        assert_eq!(world.take(client), "");
        assert_eq!(others(leader).iter().any(|home| world[home].replica.has_carbons()), !is_leaders);
        stuck.iter().for_each(|cell| world.stick_disk(cell, false));
        world.pass(STEP * 8);
        assert_eq!(world.take(client), "1");
    }
}

#[test]
fn a_carbon_outlasts_a_loss_of_power_at_all_depots() {
    let (mut world, old) = world_without_sync(3, "k");
    assert_eq!(run_at_once(&mut world, old, "INCR k"), "1");
    CORES.into_iter().for_each(|cell| world.crash(cell));
    others(old).into_iter().for_each(|home| world.start_meshed_apart(home, &[]));
    assert_eq!(run_at_next_leader(&mut world, &others(old), "k", "INCR k"), "2");
}

#[test]
fn a_carbon_that_cannot_be_merged_yet_is_refused_and_never_passed_over() {
    let is_keeper_next = |(key, restarts): (&'static str, bool)| {
        let (mut world, old) = world_without_sync(3, key);
        assert_eq!(run_at_once(&mut world, old, &format!("INCR {key}")), "1");
        let keeper = home_with_carbons(&world, old);
        world.hold(keeper, TaskKind::MergeStaged, true);
        world.crash(old);
        restarts.then(|| world.reboot(keeper));
        let new = leader_among(&mut world, &others(old), &format!("{{{key}}}none"));
        assert_eq!(run_at_cluster_port(&mut world, new, &format!("GET {key}; DEL {key}")), "-BEHIND; -BEHIND");
        world.hold(keeper, TaskKind::MergeStaged, false);
        world.pass(SECOND * 2);
        assert_eq!(run_at_cluster_port(&mut world, new, &format!("GET {key}")), "1");
        new == keeper
    };
    assert_eq!(iproduct!(["k", "t", "u", "v"], [false, true]).map(is_keeper_next).unique().count(), 2);
}

#[test]
fn a_write_on_top_of_what_only_its_leader_has_waits_for_sync_and_blocks_no_key_unless_it_was_shown() {
    for is_ships in [true, false] {
        let (mut world, old) = world_without_sync(3, "own");
        if is_ships {
            world.cut(FIELD, &others(old));
            world.pass(SECOND * 15);
            assert_eq!(world.run_at(FIELD, "INCR {own}ship; WAIT 1 0"), "1; 1");
        } else {
            leave_to_sync(&mut world, old, "t");
        }
        assert_eq!(run_at_once(&mut world, old, "INCR {own}k"), "");
        world.crash(FIELD);
        world.crash(old);
        assert_eq!(run_at_next_leader(&mut world, &others(old), "own", "INCR {own}k"), "1");
    }
}

#[test]
fn carbons_count_again_under_writes_that_never_pause() {
    let (mut world, leader) = world_without_sync(3, "t");
    world.hold(leader, TaskKind::Send, false);
    leave_to_sync(&mut world, leader, "t");
    let client = world.connect_to_cluster_port(leader);
    for step in 0..60 {
        world.hold(leader, TaskKind::Send, step >= 40);
        world.send(client, "INCR {t}k");
        world.step();
    }
    world.pass(STEP * 8);
    assert_eq!(world.take(client), (1..=60).join("; "));
}

#[test]
fn a_home_that_is_paused_or_full_holds_up_one_reply_and_the_other_takes_its_carbons() {
    for is_full in [false, true] {
        let (mut world, old) = world_without_sync(3, "k");
        assert_eq!(run_at_once(&mut world, old, "INCR k"), "1");
        let first = home_with_carbons(&world, old);
        world.hold(old, TaskKind::Send, false);
        world.pass(SECOND / 2);
        if is_full {
            world.fill_disk(first)
        } else {
            world.pause(first, SECOND * 3)
        }
        assert_eq!(run_at_cluster_port(&mut world, old, "INCR k"), "2");
        // Where the first relays between the homes, sync has to go round it.
        world.pass(SECOND * 2);
        assert_eq!(run_at_cluster_port(&mut world, old, "INCR k; WAIT 1 0"), "3; 1");
        world.hold(old, TaskKind::Send, true);
        world.pass(STEP * 2);
        assert_eq!(run_at_once(&mut world, old, "INCR k"), "4", "full: {is_full}");
        world.crash(old);
        world.pass(SECOND);
        assert_eq!(world.run_at(core_besides([old, first]), "GET k"), "4");
    }
}

#[test]
fn a_carbon_that_overtakes_one_to_another_home_blocks_no_key() {
    let (mut world, old) = world_without_sync(3, "k");
    assert_eq!(run_at_once(&mut world, old, "INCR k"), "1");
    let first = home_with_carbons(&world, old);
    world.delay(old, first, SECOND);
    // The first home has no room for the second, which so goes to the other.
    let client = world.connect_to_cluster_port(old);
    for seed in [1_u64, 2] {
        let noise = (0..2500)
            .map(|index| format!("{:016x}", (seed << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
            .join("");
        world.send(client, &format!("INCR k; SET {{k}}large {noise}"));
        world.pass(STEP * 2);
    }
    world.pass(STEP * 2);
    assert!(others(old).iter().all(|home| world[home].replica.has_carbons()));
    assert_eq!(world.take(client), "");
    world.crash(old);
    assert_eq!(run_at_next_leader(&mut world, &others(old), "k", "GET k"), "1");
}

#[test]
fn a_home_hands_over_its_carbons_with_its_range() {
    for is_mergeable in [true, false] {
        let (mut world, old) = world_without_sync(2, "k");
        let homes = Vec::from_iter(world.map.range_at(Position::of(b"k")).active_homes().cloned());
        let leaver = others(old).into_iter().find(|cell| homes.contains(&(*cell).into())).unwrap();
        let heir = core_besides([old, leaver]);
        world.hold(old, TaskKind::Send, false);
        world.hold(leaver, TaskKind::MergeStaged, true);
        world.command(Change::Move { slot: world.slot_of("k"), from: leaver.into(), to: heir.into() });
        let (client, mut count) = (world.connect_to_cluster_port(old), 0);
        // The writes go on until the heir has become a home, and the last are in the leaver's carbons alone.
        while world.sim.map.range_at(Position::of(b"k")).active_homes().any(|home| home.as_str() == leaver) {
            world.send(client, "INCR k");
            world.step();
            count = world.take(client).rsplit("; ").find_map(|reply| reply.parse().ok()).unwrap_or(count);
        }
        world.hold(old, TaskKind::Send, true);
        (!is_mergeable).then(|| world.fill_disk(leaver));
        world.pass(SECOND / 5);
        count = world.take(client).rsplit("; ").find_map(|reply| reply.parse().ok()).unwrap_or(count);
        world.crash(old);
        world.pass(SECOND * 10);
        let value = run_at_next_leader(&mut world, &others(old), "k", "GET k");
        let is_right = value.parse::<u64>().map_or(!is_mergeable && value == "-BEHIND", |value| value >= count);
        assert!(count > 0 && is_right, "{value} after {count}");
    }
}

#[test]
fn carbons_are_thrown_away_once_sync_has_brought_their_writes() {
    let (mut world, leader) = world_without_sync(3, "k");
    world.hold(leader, TaskKind::Send, false);
    let client = world.connect_to_cluster_port(leader);
    let count_notes = |world: &World| {
        CORES.map(|cell| world[cell].replica.notes(b"carbon1/", b"", usize::MAX).unwrap().len()).iter().sum::<usize>()
    };
    for _ in 0..1000 {
        world.send(client, "INCR k");
        world.step();
        assert!(count_notes(&world) < 100);
    }
    assert!(count_notes(&world) > 0);
    world.pass(SECOND * 2);
    assert_eq!((count_notes(&world), CORES.map(|cell| world[cell].replica.has_carbons())), (0, [false; 3]));
}

#[test]
fn a_carbons_write_outlives_its_leaders_disk() {
    for is_retired in [false, true] {
        let (mut world, old) = world_without_sync(3, "k");
        assert_eq!(run_at_once(&mut world, old, "INCR k"), "1");
        let keeper = home_with_carbons(&world, old);
        [keeper, old].into_iter().for_each(|cell| world.crash(cell));
        world.hold(old, TaskKind::Send, false);
        if is_retired {
            world.command(Change::Retire(old.into()))
        } else {
            world.reboot_on(old, MemoryDisk::default())
        }
        world.pass(SECOND);
        world.start_meshed(keeper);
        let cells = if is_retired { others(old) } else { CORES.to_vec() };
        cells.iter().for_each(|cell| assert_eq!(world.run_at(cell, "GET k"), "1", "{cell}"));
    }
}

/// A cluster client with one request at a time, on a counter and a set of its own.
#[derive(Default)]
struct User {
    tag: &'static str,
    name: usize,
    connection: Option<(&'static str, Client)>,
    request: Option<usize>,
    sent_count: usize,
    turn: usize,
    /// The counter's last value, and how many increments may have run.
    count: u64,
    count_max: u64,
    /// The members that must show, and those that must not.
    members: BTreeMap<usize, bool>,
    answered_count: usize,
}

impl User {
    fn keys(&self) -> [String; 2] {
        ["n", "set"].map(|kind| format!("{{{}}}{kind}{}", self.tag, self.name))
    }

    fn check_count(&mut self, count: u64, least: u64) {
        assert!((least..=self.count_max).contains(&count), "{} is {count} after {}", self.keys()[0], self.count);
        self.count = count;
    }

    fn check_members(&mut self, reply: &str) {
        let shown = Vec::from_iter(reply.trim_matches(['[', ']']).split_whitespace().map(|it| it.parse().unwrap()));
        for (member, is_due) in &self.members {
            assert_eq!(shown.contains(member), *is_due, "{member} in {}", self.keys()[1]);
        }
    }

    fn step(&mut self, world: &mut World, reachable: &[&'static str]) {
        let (Some(number), Some((cell, client))) = (self.request, self.connection) else {
            return self.send(world, reachable);
        };
        let reply = if reachable.contains(&cell) { world.take(client) } else { "-LOST".into() };
        match (&*reply, number % 6) {
            ("", _) => return,
            (error, _) if error.starts_with('-') => (self.connection, self.turn) = (None, self.turn + 1),
            (count, 0 | 3) => self.check_count(count.parse().unwrap(), self.count + 1),
            (_, 1) => _ = self.members.insert(number, true),
            (count, 2) => self.check_count(count.parse().unwrap_or(0), self.count),
            (members, 4) => self.check_members(members),
            (removed, _) => self.members.extend((removed == "1").then(|| (number.saturating_sub(10), false))),
        }
        self.answered_count += usize::from(!reply.starts_with('-'));
        self.request = None;
    }

    fn send(&mut self, world: &mut World, reachable: &[&'static str]) {
        self.connection.take_if(|(cell, _)| !reachable.contains(cell));
        let Some(&cell) = reachable.get(self.turn % reachable.len().max(1)) else { return };
        let (_, client) = *self.connection.get_or_insert_with(|| (cell, world.connect_to_cluster_port(cell)));
        let ([counter, set], number) = (self.keys(), self.sent_count + self.name);
        let command = match number % 6 {
            0 => format!("INCR {counter}"),
            1 => format!("SADD {set} {number}"),
            2 => format!("GET {counter}"),
            3 => format!("MESH ONCE {counter}{number} INCR {counter}"),
            4 => format!("SMEMBERS {set}"),
            _ => {
                self.members.remove(&number.saturating_sub(10));
                format!("SREM {set} {}", number.saturating_sub(10))
            }
        };
        world.send(client, &command);
        (self.request, self.sent_count) = (Some(number), self.sent_count + 1);
        self.count_max += u64::from(number.is_multiple_of(3));
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Cut,
    /// The leader comes back on a copy of its disk.
    Restore,
    /// The home with its carbons is killed so many steps before it, and starts again.
    KillBoth(usize),
    /// The same home is paused, and the leader goes on with the other until it is killed.
    PauseKeeper,
    /// The same home is moved off the range, and the leader is killed.
    MoveKeeper,
    Split,
}

/// Users at the leaders, and writers at another home and the ship, with whom those share ranges.
struct Scene {
    world: World,
    users: Vec<User>,
    bystanders: Vec<(&'static str, Client)>,
    reachable: Vec<&'static str>,
    step_count: usize,
}

impl Scene {
    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            self.step_count += 1;
            // While there is no leader, a few tries a second do.
            let is_due = |user: &&mut User| user.connection.is_some() || self.step_count.is_multiple_of(8);
            self.users.iter_mut().filter(is_due).for_each(|user| user.step(&mut self.world, &self.reachable));
            for (period, (cell, client)) in [7, 61].into_iter().zip(&self.bystanders) {
                if self.step_count.is_multiple_of(period) && (*cell == FIELD || self.reachable.contains(cell)) {
                    self.world.send(*client, if *cell == FIELD { "INCR {own}shared" } else { "INCR {t}shared" });
                }
            }
            self.world.step();
        }
    }

    fn kill(&mut self, cell: &'static str) {
        self.world.crash(cell);
        self.reachable.retain(|it| *it != cell);
        self.users.iter_mut().for_each(|user| user.step(&mut self.world, &self.reachable));
        self.bystanders.retain(|(it, _)| *it != cell);
    }

    fn start(&mut self, cell: &'static str) {
        self.world.start_meshed_apart(cell, &[]);
        self.reachable.push(cell);
    }

    /// Fails unless every user gets all kinds of answers again.
    fn await_service(&mut self) {
        let before = Vec::from_iter(self.users.iter().map(|user| user.answered_count));
        for _ in 0..150 {
            self.pass(SECOND / 10);
            let is_served =
                |(user, before): (&User, &usize)| user.answered_count >= before + 12 && user.connection.is_some();
            if self.users.iter().zip(&before).all(is_served) {
                let turns = Vec::from_iter(self.users.iter().map(|user| user.turn));
                self.pass(SECOND / 4);
                if self.users.iter().map(|user| user.turn).eq(turns) {
                    return;
                }
            }
        }
        panic!("some keys are refused for good");
    }
}

/// The leader of `tag` fails so many steps after its sync has stopped.
fn play(fault: Fault, copies: usize, tag: &'static str, step_count: u32) {
    eprintln!("{fault:?} with {copies} copies of {tag} after {step_count} steps");
    let mut world = World::meshed(copies);
    let (old, at) = (leader_among(&mut world, &CORES, tag), Position::of(format!("{{{tag}}}n1").as_bytes()));
    let homes =
        Vec::from_iter(others(old).into_iter().filter(|it| world.map.range_at(at).member(&(*it).into()).is_some()));
    let keeper = *homes.iter().min_by_key(|home| (**home < old, **home)).unwrap();
    let bystanders = [*homes.iter().find(|home| **home != keeper).unwrap_or(&keeper), FIELD];
    let bystanders = bystanders.map(|cell| (cell, world.connect(cell))).to_vec();
    let turn = CORES.iter().position(|cell| *cell == old).unwrap();
    let users = Vec::from_iter((0..4).map(|name| User { tag, name, turn, ..User::default() }));
    let mut scene = Scene { world, users, bystanders, reachable: CORES.to_vec(), step_count: 0 };
    scene.pass(SECOND / 2);
    assert!(scene.world[keeper].replica.has_carbons());
    let slot = scene.world.slot_of(tag);
    match fault {
        Fault::MoveKeeper => {
            scene.world.command(Change::Move { slot, from: keeper.into(), to: core_besides([old, keeper]).into() });
            scene.pass(STEP * step_count * 3);
        }
        Fault::Split => scene.world.command(Change::Split { slot, at }),
        Fault::PauseKeeper => scene.world.pause(keeper, SECOND),
        _ => {}
    }
    scene.world.hold(old, TaskKind::Send, !matches!(fault, Fault::PauseKeeper | Fault::Split));
    scene.pass(STEP * step_count * if fault == Fault::PauseKeeper { 3 } else { 1 });
    match fault {
        Fault::Pause => scene.world.pause(old, SECOND * 7),
        Fault::Cut => {
            scene.world.cut(old, &[others(old), vec![FIELD]].concat());
            scene.pass(SECOND / 5);
            // It would answer alone once it is dark.
            scene.reachable.retain(|cell| *cell != old);
        }
        Fault::KillBoth(gap) => {
            scene.kill(keeper);
            scene.pass(STEP * gap as u32);
            scene.kill(old);
            scene.pass(SECOND / 2);
            scene.start(keeper);
        }
        _ => scene.kill(old),
    }
    scene.world.hold(old, TaskKind::Send, false);
    scene.await_service();
    match fault {
        Fault::Pause => {}
        Fault::Cut => scene.world.cut(old, &[]),
        Fault::Restore => scene.world.reboot_on(old, scene.world[old].disk.copy()),
        _ => scene.world.start_meshed_apart(old, &[]),
    }
    scene.pass(SECOND * 3);
    scene.reachable = CORES.to_vec();
    scene.await_service();
    scene.reachable.clear();
    scene.bystanders.clear();
    scene.pass(SECOND * 6);
    for (user, cell) in iproduct!(0..scene.users.len(), CORES) {
        let user = &mut scene.users[user];
        let [counter, set] = user.keys();
        user.check_count(scene.world.run_at(cell, &format!("GET {counter}")).parse().unwrap(), user.count);
        user.check_members(&scene.world.run_at(cell, &format!("SMEMBERS {set}")));
    }
    assert!(CORES.iter().all(|cell| !scene.world[cell].replica.has_carbons()));
}

/// A write takes about six steps from its request to its reply, and a series ten. `CELLMESH_STEPS` tries more.
fn play_each_step(fault: Fault, copies: usize) {
    let step_count = std::env::var("CELLMESH_STEPS").map_or(8, |count| count.parse().unwrap());
    (0..step_count).for_each(|step| play(fault, copies, ["t", "own"][step as usize % 2], step + step / 4 * 3));
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_killed() {
    play_each_step(Fault::Kill, 3);
}

#[test]
fn no_reply_goes_back_whenever_one_of_two_homes_is_killed() {
    play_each_step(Fault::Kill, 2);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_paused() {
    play_each_step(Fault::Pause, 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_cut_off() {
    play_each_step(Fault::Cut, 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_restored() {
    play_each_step(Fault::Restore, 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_and_the_home_with_its_carbons_are_killed_together() {
    play_each_step(Fault::KillBoth(0), 2);
    play_each_step(Fault::KillBoth(0), 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_killed_just_after_the_home_with_its_carbons() {
    play_each_step(Fault::KillBoth(9), 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_killed_while_it_turns_to_another_home() {
    play_each_step(Fault::PauseKeeper, 3);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_killed_while_the_home_with_its_carbons_leaves() {
    play_each_step(Fault::MoveKeeper, 2);
}

#[test]
fn no_reply_goes_back_whenever_a_leader_is_killed_after_a_split() {
    play_each_step(Fault::Split, 3);
}
