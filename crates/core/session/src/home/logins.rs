//! The users that a peer has shown on one stream.
//!
//! A field cell proves each by a password. A core cell is trusted to have checked the rights itself. But one that returns
//! has old users for a moment, so it names the account that it went by, and a home that has a later one checks again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use cellmesh_crdt::{CellId, Tier};
use cellmesh_forward::Ask;

use super::Home;
use crate::Users;
use crate::access::{Checks, Credentials, LinkUsers, User};
use crate::work::Work;

#[derive(Default)]
pub(super) struct Logins {
    /// Those whose rights this cell checks.
    users: BTreeMap<u16, Option<Arc<User>>>,
    checks: Checks,
    link: LinkUsers,
    /// Those of a core cell, and the edition of this cell's users that they were last held against.
    vouched: BTreeMap<u16, Credentials>,
    edition: u64,
}

impl Home {
    /// Where each stream of a link has a home of its own, all must be given the same.
    #[must_use]
    pub fn with_link_users(mut self, link: LinkUsers) -> Self {
        self.logins.link = link;
        self
    }
}

impl Logins {
    /// Whether the next ask may be taken. A field cell's login waits for its password to be checked.
    pub fn is_ready_for(
        &mut self,
        next: Option<&Ask<Work>>,
        users: &Users,
        (peer, tier): (&CellId, Tier),
        waker: &Waker,
    ) -> bool {
        let Some(Ask::Login(login, credentials)) = next else { return true };
        let Ok(credentials) = postcard::from_bytes(credentials) else { return true };
        if tier == Tier::Core {
            self.vouched.insert(*login, credentials);
            self.review(users);
            return true;
        }
        let Poll::Ready(user) = self.checks.poll(users, peer, &credentials, waker) else { return false };
        let user = user.filter(|_| !users.is_other_host(&credentials)).inspect(|user| self.link.note(*login, user));
        // It signs in on each stream, and again after each change to the account.
        self.users.insert(*login, user.or_else(|| self.link.proved(*login, &credentials.name)));
        true
    }

    /// Takes note of any change to this cell's users.
    #[inline]
    pub fn follow(&mut self, users: &Users) {
        if !self.vouched.is_empty() && self.edition != users.edition() {
            self.review(users);
        }
    }

    fn review(&mut self, users: &Users) {
        self.edition = users.edition();
        let later = |(login, named): (&u16, &Credentials)| {
            Some((*login, Some(users.later_than(str::from_utf8(&named.name).ok()?, named.revision)?)))
        };
        self.users = self.vouched.iter().filter_map(later).collect();
    }

    /// The user of a login, if a field cell's password was right, or a core cell went by an old account.
    #[inline]
    pub fn user(&self, login: u16) -> Option<&User> {
        self.users.get(&login)?.as_deref()
    }
}
