//! Random sessions write strings, whose order shows, on both ports and in all read modes, while cells are paused and slots move.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_map::Change;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::world::{CORES, Client, FIELD, STEP, World};

const SHARED: [&str; 2] = ["shared", "{own}shared"];
/// How long the cells get to find each other again after a pause.
const CALM: Duration = Duration::from_secs(3);

/// What one session has met of one key.
#[derive(Default)]
struct Past {
    present: Option<String>,
    left: BTreeSet<String>,
    /// Its writes that may yet show, until a later one is confirmed.
    uncertain: Vec<String>,
}

impl Past {
    fn meet(&mut self, value: &str, key: &str) {
        assert!(!self.left.contains(value), "{key} is {value} again, after {:?}", self.present);
        self.left.extend(self.present.replace(value.into()).filter(|last| last != value));
        self.left.extend((value != "nil").then(|| "nil".into()));
    }
}

struct User {
    /// A cluster client has none, and tries the core cells in turn.
    cell: Option<&'static str>,
    mode: &'static str,
    connections: BTreeMap<&'static str, Client>,
    turn: usize,
    /// The connection, the key and the written value of the request that is under way.
    request: Option<(Client, String, Option<String>)>,
    /// Whether its connection owes a reply to `WAIT`.
    is_waiting: bool,
    pasts: BTreeMap<String, Past>,
    answered_count: usize,
}

impl User {
    fn new(cell: Option<&'static str>, mode: &'static str) -> Self {
        let (connections, turn, request, is_waiting, pasts, answered_count) = Default::default();
        Self { cell, mode, connections, turn, request, is_waiting, pasts, answered_count }
    }

    fn send(&mut self, world: &mut World, key: String, value: Option<String>, waits: bool) {
        let cell = self.cell.unwrap_or(CORES[self.turn % CORES.len()]);
        if world.is_paused(cell) {
            self.turn += 1;
            return;
        }
        let Some(&client) = self.connections.get(cell).filter(|client| !world.is_closed(**client)) else {
            let client = if self.cell.is_some() { world.connect(cell) } else { world.connect_to_cluster_port(cell) };
            assert_eq!(world.run(client, &format!("MESH READS {}", self.mode)), "OK");
            self.connections.insert(cell, client);
            return self.pasts.retain(|_, _| self.cell.is_none());
        };
        let command = value.as_ref().map_or(format!("GET {key}"), |value| format!("SET {key} {value}"));
        world.send(client, if waits { "WAIT 1 100" } else { &command });
        (self.request, self.is_waiting) = (Some((client, key, value)), waits);
    }

    fn receive(&mut self, world: &mut World) {
        let Some((client, key, value)) = self.request.clone() else { return };
        let (reply, past) = (world.take(client), self.pasts.entry(key.clone()).or_default());
        match (&*reply, value) {
            ("", _) if !world.is_closed(client) => return,
            ("", _) => {}
            _ if self.is_waiting => assert!(reply.parse::<u8>().is_ok() || reply == "-BEHIND", "WAIT gives {reply}"),
            ("-UNCERTAIN", Some(value)) => past.uncertain.push(value),
            (error, value) if error.starts_with('-') => {
                past.left.extend(value);
                self.turn += 1;
            }
            (_, Some(value)) => {
                past.meet(&value, &key);
                past.left.extend(past.uncertain.drain(..));
                self.answered_count += 1;
            }
            (value, None) => past.meet(value, &key),
        }
        self.request = None;
    }
}

/// A cell to pause, for how many milliseconds, and whether a slot moves first.
fn fault() -> impl Strategy<Value = (&'static str, u64, bool)> {
    (select(&["a", "b", "c", FIELD][..]), select(&[200, 900, 1500, 3000, 7000][..]), any::<bool>())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 0, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_session_sees_a_value_that_it_has_left(copies in 2..=3_usize, faults in [fault(), fault(), fault()], choices: [u8; 31]) {
        let mut world = World::meshed(copies);
        // A range in which many keys were used is owed in another way.
        let reads = Vec::from_iter((0..20).map(|key| format!("GET {{shared}}read{key}"))).join(";");
        CORES.into_iter().chain([FIELD]).filter(|_| choices[0] % 2 == 0).for_each(|cell| drop(world.run_at(cell, &reads)));
        let cells = [None, None, Some("a"), Some("b"), Some("c"), Some(FIELD), Some(FIELD), Some(FIELD)];
        let modes = ["MERGED", "LOCAL", "STRICT"].into_iter().cycle();
        let mut users = Vec::from_iter(cells.into_iter().zip(modes).map(|(cell, mode)| User::new(cell, mode)));
        let mut choices = choices.into_iter().cycle().zip(0_usize..);
        for (cell, pause_ms, moves) in faults {
            let homes = Vec::from_iter(world.map.range_at(cellmesh_crdt::Position::of(b"shared")).active_homes().cloned());
            if let Some(to) = CORES.into_iter().find(|core| moves && !homes.contains(&(*core).into())) {
                world.command(Change::Move { slot: world.slot_of("shared"), from: homes[0].clone(), to: to.into() });
            }
            let (pause, calm_steps) = (Duration::from_millis(pause_ms), CALM.as_millis() / STEP.as_millis());
            for step in 0..2 * calm_steps + pause.as_millis() / STEP.as_millis() {
                (step == calm_steps).then(|| world.pause(cell, pause));
                for (index, user) in users.iter_mut().enumerate() {
                    user.receive(&mut world);
                    let (choice, count) = choices.next().unwrap();
                    let choice = usize::from(choice) + count / 31;
                    if user.request.is_none() && choice % 3 == 0 {
                        let key = SHARED.get(choice / 3 % 3).map_or(format!("{{shared}}{index}"), |key| key.to_string());
                        user.send(&mut world, key, (choice / 9 % 3 == 0).then(|| count.to_string()), choice % 37 == 0);
                    }
                }
                world.step();
            }
        }
        prop_assert!(users.iter().all(|user| user.answered_count > 10));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, max_shrink_iters: 0, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    /// Each write adds a member of its own, so a reply says exactly which writes it shows.
    #[test]
    fn no_session_loses_a_member_while_homes_come_and_go_with_their_last_writes(
        steps in prop::collection::vec((0..40_u8, 0..3_usize, 0..24_usize), 250),
    ) {
        let mut world = World::new();
        let (homes, mut away) = (world.homes("{t}"), None);
        let mut sessions = [(); 3].map(|()| (world.connect(FIELD), BTreeMap::<usize, BTreeSet<String>>::new()));
        for (member, (action, who, key)) in steps.into_iter().enumerate() {
            let ((client, seen), home) = (&mut sessions[who], homes[key % 2]);
            match action {
                0 => match away.take() {
                    Some(home) => world.rejoin(home),
                    None => world.isolate(away.insert(home)),
                },
                1..=3 if away.is_none() => world.replicate(home, homes[1 - key % 2]),
                4..=7 => drop(world.run_at(homes[who % 2], &format!("SADD {{t}}{key} {member}"))),
                _ if world.is_closed(*client) => (*client, *seen) = (world.connect(FIELD), BTreeMap::new()),
                _ => {
                    let is_write = action % 3 == 0;
                    world.send(*client, &if is_write { format!("SADD {{t}}{key} {member}") } else { format!("SMEMBERS {{t}}{key}") });
                    let mut reply = String::new();
                    while reply.is_empty() && !world.is_closed(*client) {
                        world.step();
                        reply = world.take(*client);
                    }
                    let seen = seen.entry(key).or_default();
                    if let Some(members) = reply.strip_prefix('[').and_then(|reply| reply.strip_suffix(']')) {
                        let members = BTreeSet::from_iter(members.split_whitespace().map(str::to_owned));
                        prop_assert!(members.is_superset(seen), "step {}: {:?} after {:?}", member, members, seen);
                        *seen = members;
                    }
                    seen.extend((reply == "1").then(|| member.to_string()));
                }
            }
        }
    }
}
