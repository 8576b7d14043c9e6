//! A watcher's connection, which is polled on ticks.

use std::collections::VecDeque;
use std::task::Waker;

use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_session::Connection;
use itertools::Itertools;

use crate::world::World;

/// Runs may shrink a poll to one command.
const POLLS_PER_TICK: usize = 8;

pub struct Line {
    pub cell: usize,
    run: u64,
    connection: Connection,
    input: Vec<u8>,
    pub replies: VecDeque<Reply>,
}

impl Line {
    pub fn open(world: &World, cell: usize) -> Option<Self> {
        let (process, (input, replies)) = (world.awake(cell)?, Default::default());
        let connection = Connection::new(process.service.clone(), String::new());
        Some(Self { cell, run: process.run, connection, input, replies })
    }

    pub fn send(&mut self, command: &str) {
        write_request(&command.split(' ').collect_vec(), &mut self.input);
    }

    /// Returns whether it is still open.
    pub fn poll(&mut self, world: &mut World) -> bool {
        if world.cells[self.cell].process.as_ref().is_none_or(|process| process.run != self.run) {
            return false;
        }
        for _ in (0..POLLS_PER_TICK).filter(|_| world.awake(self.cell).is_some()) {
            self.connection.poll(&std::mem::take(&mut self.input), Waker::noop(), world.clock(self.cell));
            while let Some((reply, length)) = parse_reply(self.connection.output()).expect("replies are well formed") {
                self.connection.sent(length);
                self.replies.push_back(reply);
            }
        }
        world.follow_replica(self.cell);
        !self.connection.is_finished()
    }
}
