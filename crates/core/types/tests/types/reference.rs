//! Another server to compare replies with, and random commands to send to both.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use cellmesh_resp::{Protocol, Reply, parse_reply, write_request};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tempfile::TempDir;

/// Draws the words of a template: `a|b` is one of the two, a comma is a space, and a name stands for its template.
pub fn expand(template: &str, names: &[(&str, &str)], random: &mut StdRng, words: &mut Vec<String>) {
    for slot in template.split(' ') {
        for word in slot.split('|').collect_vec().choose(random).unwrap().split(',') {
            match names.iter().find(|(name, _)| *name == word) {
                Some((_, choices)) => expand(choices, names, random, words),
                None if word.is_empty() => {}
                None => words.push(word.to_owned()),
            }
        }
    }
}

/// The reply as a client would read it.
pub fn as_read(reply: &Reply, protocol: Protocol) -> Reply {
    let mut bytes = Vec::new();
    reply.write(protocol, &mut bytes);
    parse_reply(&bytes).unwrap().unwrap().0
}

pub struct Reference {
    process: Child,
    socket: UnixStream,
    _folder: TempDir,
}

impl Reference {
    pub fn start(program: &str, options: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("socket");
        let mut command = Command::new(program);
        command.args(options).arg("--dir").arg(folder.path()).arg("--unixsocket").arg(&path).stdout(Stdio::null());
        let mut process = command.spawn().expect("the server is on the path");
        loop {
            if let Ok(socket) = UnixStream::connect(&path) {
                return Self { process, socket, _folder: folder };
            }
            assert_eq!(process.try_wait().unwrap(), None, "the server has ended");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn ask(&mut self, args: &[&[u8]]) -> Reply {
        let mut bytes = Vec::new();
        write_request(args, &mut bytes);
        self.socket.write_all(&bytes).unwrap();
        bytes.clear();
        loop {
            let mut piece = [0; 4096];
            let length = self.socket.read(&mut piece).unwrap();
            assert_ne!(length, 0, "the server has ended");
            bytes.extend_from_slice(&piece[..length]);
            if let Some((reply, _)) = parse_reply(&bytes).unwrap() {
                return reply;
            }
        }
    }
}

impl Drop for Reference {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}
