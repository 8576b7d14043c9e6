//! The users whose passwords a field cell has shown on one stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use cellmesh_crdt::CellId;
use cellmesh_forward::Ask;

use crate::Users;
use crate::access::{Checks, User};
use crate::work::Work;

#[derive(Default)]
pub(super) struct Logins {
    users: BTreeMap<u16, Option<Arc<User>>>,
    checks: Checks,
}

impl Logins {
    /// Whether the next ask may be taken. A login waits for its password to be checked.
    pub fn is_ready_for(&mut self, next: Option<&Ask<Work>>, users: &Users, peer: &CellId, waker: &Waker) -> bool {
        let Some(Ask::Login(login, credentials)) = next else { return true };
        let Ok(credentials) = postcard::from_bytes(credentials) else { return true };
        let Poll::Ready(user) = self.checks.poll(users, peer, &credentials, waker) else { return false };
        self.users.insert(*login, user.filter(|_| !users.is_other_host(&credentials)));
        true
    }

    /// The user of a login, if the password was right.
    pub fn user(&self, login: u16) -> Option<&User> {
        self.users.get(&login)?.as_deref()
    }
}
