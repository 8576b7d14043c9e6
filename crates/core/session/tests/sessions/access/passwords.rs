//! A password that is set again stays good for a ship's open connections, although each hash has a salt of its own.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::task::Poll;

use cellmesh_crdt::Blob;
use cellmesh_session::{FirstUser, Passwords, Pending, Secret, Users, UsersSetup};

use super::{change_settings, tell_settings};
use crate::world::{CORES, Client, FIELD, World};

/// A bit of the salt that is no part of a hash's id.
const REHASHED: u8 = 0x80;

/// A hash is one byte of salt, and then the password.
#[derive(Default)]
struct Salted {
    salt: AtomicU8,
    /// While it is set, [`Passwords::fits`] gives no answer.
    is_busy: Arc<AtomicBool>,
}

impl Passwords for Salted {
    fn check(&self, _: &str, _: Option<&str>, hashes: Vec<Blob>, password: &[u8]) -> Pending<Option<Blob>> {
        Box::pin(ready(hashes.into_iter().find(|hash| hash[1..] == *password)))
    }

    fn hash(&self, (Secret::Password(bytes) | Secret::Digest(bytes)): &Secret) -> Pending<Blob> {
        Box::pin(ready([&[self.salt.fetch_add(1, Ordering::Relaxed)], &bytes[..]].concat().into()))
    }

    fn rehash(&self, hash: &Blob, _: &Secret) -> Pending<Blob> {
        Box::pin(ready([&[hash[0] | REHASHED], &hash[1..]].concat().into()))
    }

    fn fits(&self, hash: &Blob, (Secret::Password(bytes) | Secret::Digest(bytes)): &Secret) -> Pending<bool> {
        let (fits, is_busy) = (hash[1..] == bytes[..], self.is_busy.clone());
        Box::pin(std::future::poll_fn(move |_| match is_busy.load(Ordering::Relaxed) {
            true => Poll::Pending,
            false => Poll::Ready(fits),
        }))
    }

    fn id(&self, hash: &Blob) -> String {
        format!("{:064x}", hash[0] & !REHASHED)
    }
}

/// A world, a client that has signed in at its ship, and whether that ship is too busy to hash.
fn world() -> (World, Client, Arc<AtomicBool>) {
    let (mut world, is_busy) = (World::new(), Arc::<AtomicBool>::default());
    for cell in CORES.into_iter().chain([FIELD]) {
        let first = vec![FirstUser { name: "default".into(), rules: "~* &* +@all".into(), password: "#same".into() }];
        let is_busy = if cell == FIELD { is_busy.clone() } else { Arc::default() };
        let passwords = Arc::new(Salted { is_busy, ..Salted::default() });
        let users = Users::new(UsersSetup { first, passwords, host_secret: Blob::default(), is_exposed: false });
        world.start_with(cell, world[cell].disk.clone(), users.unwrap());
    }
    tell_settings(&world, &world.map.settings());
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "AUTH same; PUBLISH news 1"), "OK; 0");
    (world, client, is_busy)
}

fn set_user(world: &mut World, password: &str, words: &str) {
    assert_eq!(change_settings(world, password, &format!("ACL SETUSER default {words}")), "OK");
}

#[test]
fn one_command_that_sets_the_same_password_again_refuses_no_message() {
    let (mut world, client, is_busy) = world();
    is_busy.store(true, Ordering::Relaxed);
    for words in ["reset on >same ~* &* +@all", "resetpass >other >same", "<same >same"] {
        set_user(&mut world, "same", words);
        assert_eq!(world.run(client, "PUBLISH news 1; GET far"), "0; nil", "{words}");
    }
}

#[test]
fn a_ship_finds_out_that_a_removed_password_is_back() {
    let (mut world, client, is_busy) = world();
    set_user(&mut world, "same", "resetpass >other");
    assert_eq!(world.run(client, "GET far; PUBLISH news 1"), "-NOPERM; -NOPERM");
    is_busy.store(true, Ordering::Relaxed);
    set_user(&mut world, "other", ">same");
    is_busy.store(false, Ordering::Relaxed);
    assert_eq!(world.run(client, "GET far; PUBLISH news 1"), "nil; 0");
}
