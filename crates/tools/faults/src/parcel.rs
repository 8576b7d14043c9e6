//! Requests that a cell takes or refuses together: their commands, and each one's share of the replies.

use std::iter;

use cellmesh_harness::{Command, Reply, ReplyExt, command};
use itertools::Itertools;

use crate::keys::{Action, Family, Key, Model, Tag};

#[derive(Clone, Copy)]
pub struct Request {
    pub key: Key,
    pub action: Action,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Packing {
    Single,
    Transaction,
    Mget,
    Mset,
    /// One read of a set or a ranked list, joined with a missing key of this tag, so that it may run on a fetched copy.
    Union(Tag),
}

#[derive(Clone)]
pub struct Parcel {
    pub requests: Vec<Request>,
    pub packing: Packing,
    /// For `MESH ONCE`.
    pub token: Option<u128>,
}

impl Parcel {
    pub fn new(packing: Packing, requests: impl IntoIterator<Item = Request>) -> Self {
        Self { requests: requests.into_iter().collect(), packing, token: None }
    }

    pub fn with_token(self, is_wanted: bool) -> Self {
        Self { token: is_wanted.then(rand::random), ..self }
    }

    /// A token does nothing for a parcel that only reads.
    pub fn may_repeat(&self) -> bool {
        self.token.is_some() && !self.has_read()
    }

    /// Whether the record can tell how often it ran, if a client sends it twice with no token.
    pub fn shows_a_resend(&self) -> bool {
        let shows = |Request { key, action }: &Request| match action {
            Action::Add(element) => {
                let makes_document = key.model == Model::DocumentCounter && *element == 0;
                key.model.is_paired() || key.model.family() == Family::Increments && !makes_document
            }
            action => *action == Action::Read,
        };
        self.requests.iter().all(shows) && self.requests.iter().any(|request| request.action != Action::Read)
    }

    pub fn has_read(&self) -> bool {
        self.requests.iter().any(|request| request.action == Action::Read)
    }

    pub fn spans_tags(&self) -> bool {
        let other = if let Packing::Union(tag) = self.packing { Some(tag) } else { None };
        !self.requests.iter().map(|request| request.key.tag).chain(other).all_equal()
    }

    pub fn commands(&self) -> Vec<Command> {
        let singly = self.requests.iter().map(|request| request.key.command(request.action));
        let with_key = |all: Command, request: &Request| match request.action {
            Action::Add(element) => all.with(request.key.to_string()).with(element.to_string()),
            _ => all.with(request.key.to_string()),
        };
        let first = self.requests[0].key;
        let mut commands = match self.packing {
            Packing::Single => singly.collect(),
            Packing::Transaction => iter::once("MULTI".into()).chain(singly).chain(["EXEC".into()]).collect(),
            Packing::Mget => vec![self.requests.iter().fold("MGET".into(), with_key)],
            Packing::Mset => vec![self.requests.iter().fold("MSET".into(), with_key)],
            Packing::Union(tag) if first.model == Model::Set => vec![command!["SUNION", first, tag]],
            Packing::Union(tag) => vec![command!["ZUNION", 2, first, tag]],
        };
        if let (Some(token), Some(last)) = (&self.token, commands.last_mut()) {
            *last = command!["MESH", "ONCE", token].followed_by(last);
        }
        commands
    }

    pub fn command_count(&self) -> usize {
        if self.packing == Packing::Transaction { self.requests.len() + 2 } else { 1 }
    }

    /// Takes the replies to [`Parcel::commands`], and gives one for each request.
    pub fn unpack(&self, replies: impl Iterator<Item = Reply>) -> Vec<Reply> {
        let mut replies = replies.take(self.command_count()).collect_vec();
        if matches!(self.packing, Packing::Single | Packing::Union(_)) {
            return replies;
        }
        let last = replies.pop().unwrap_or(Reply::Null);
        let cause = replies.into_iter().find(Reply::is_error).filter(|_| last.error_code() == Some("EXECABORT"));
        match cause.unwrap_or(last) {
            Reply::Array(each_own) if each_own.len() == self.requests.len() => each_own,
            shared => vec![shared; self.requests.len()],
        }
    }
}
