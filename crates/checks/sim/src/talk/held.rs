//! The end of the play. A home is paused or stalled inside a write, and that must not undo what is confirmed meanwhile.

use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_forward::succession_at;
use cellmesh_resp::Reply;
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::ANSWER_TIME;
use crate::generate::Random;
use crate::{Action, Script, SocketId, World};

const KEY: &str = "{held}k";
const LOOK_GAP: Duration = Duration::from_millis(20);
/// Homes that hear each other again have exchanged a write by then.
const SYNC_TIME: Duration = Duration::from_secs(6);

/// Each is a pipeline, and would leave `held` in the key.
const WRITES: [&[&[&str]]; 3] = [
    &[&["SET", KEY, "held"]],
    &[&["MULTI"], &["SET", "{held}other", "held"], &["SET", KEY, "held"], &["EXEC"]],
    &[&["EVAL", "redis.call('GET', KEYS[1]) return redis.call('SET', KEYS[1], 'held')", "1", KEY]],
];

pub fn play(world: &mut World, script: &Script) {
    let mut random = Random::seed_from_u64(script.seed);
    let position = Position::of(KEY.as_bytes());
    let homes = succession_at(&world.map, position).into_iter().map(|name| world.index_of(name)).collect_vec();
    let is_asker = |cell: &usize| world.awake(*cell).is_some_and(|it| !it.view().serves(position));
    let (Some(&asker), [first, second, ..]) =
        (world.all().filter(is_asker).collect_vec().choose(&mut random), &homes[..])
    else {
        return;
    };
    let (socket, is_watched) = (world.open_socket(asker), random.random_ratio(1, 3));
    let start = [&["SET", KEY, "old"][..], &["WAIT", "9", "1000"], &["WATCH", KEY]];
    if run(world, socket, &start[..2 + usize::from(is_watched)]).iter().any(Reply::is_error) {
        return;
    }
    let time = Duration::from_millis(random.random_range(2000..9000));
    let is_stalled = !is_watched && random.random();
    let (pause, stall) = if is_stalled { (Duration::ZERO, time) } else { (time, time / 8) };
    let write = if is_watched { WRITES[1] } else { WRITES[random.random_range(0..WRITES.len())] };
    let usual = world.cells[asker].view().homes(position).first().map(|name| world.index_of(name));
    let home = usual.filter(|_| !is_watched && write != WRITES[2]).unwrap_or(*first);
    world.trace(format_args!("HELD {write:?} at cell {home} for cell {asker}, {pause:?} and {stall:?}"));
    world.hold_up_next_write(home, pause, stall);
    write.iter().for_each(|words| world.write_to(socket, words));
    world.run_for(Duration::from_millis(500));
    if !world.is_held_up(home) {
        return world.end_holdup();
    }
    if is_stalled {
        world.close_end(home, asker);
    }
    let is_uncertain = receive(world, socket, write.len()).last().is_some_and(|it| show(it).starts_with("UNCERTAIN"));
    // Only the order of assignments rests on clocks.
    let assigns = script.steps.iter().all(|step| step.action != Action::Clock) && random.random();
    let later = if assigns { &["SET", KEY, "later"][..] } else { &["DEL", KEY] };
    let is_confirmed = match is_watched {
        true => world.awake(*second).is_some() && decide(world, *second, later, home),
        false => run(world, socket, &[later]).last().is_some_and(|it| !it.is_error()),
    };
    world.run_for(time + SYNC_TIME);
    if is_uncertain && is_confirmed {
        probe!("sim: a write is confirmed after one that was held up");
        for cell in world.all() {
            let shown = world.read(cell, &format!("GET {KEY}"));
            assert!(shown.as_deref() != Some("held"), "a write that was held up undoes {later:?} at cell {cell}");
        }
    }
}

/// Whether a transaction on the watched key is confirmed at this cell while the write is still held up.
fn decide(world: &mut World, cell: usize, command: &[&str], held: usize) -> bool {
    let socket = world.open_socket(cell);
    let mut is_confirmed = false;
    while world.is_held_up(held) && !is_confirmed {
        is_confirmed = run(world, socket, &[&["WATCH", KEY]]).iter().all(|it| !it.is_error())
            && matches!(run(world, socket, &[&["MULTI"], command, &["EXEC"]])[..], [_, _, Reply::Array(_)]);
    }
    is_confirmed && world.is_held_up(held)
}

fn run(world: &mut World, socket: SocketId, pipeline: &[&[&str]]) -> Vec<Reply> {
    pipeline.iter().for_each(|words| world.write_to(socket, words));
    receive(world, socket, pipeline.len())
}

/// This many replies, or those that come before the connection ends.
fn receive(world: &mut World, socket: SocketId, count: usize) -> Vec<Reply> {
    let (mut replies, end) = (Vec::new(), world.now + ANSWER_TIME);
    loop {
        world.run_for(LOOK_GAP);
        replies.extend(std::iter::from_fn(|| world.read_from(socket)).map(|(_, reply)| reply));
        if replies.len() >= count || !world.is_open(socket) {
            world.trace(format_args!("cell {} replies {:?}", socket.cell, replies.iter().map(show).collect_vec()));
            return replies;
        }
        assert!(world.now < end, "requests were never answered");
    }
}
