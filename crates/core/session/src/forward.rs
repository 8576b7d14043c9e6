//! Forwarding, for this crate's kinds of work.

use cellmesh_crdt::{Blob, Position};
use cellmesh_forward::Nature;
pub(crate) use cellmesh_forward::{
    Failure, Goal, Mailbox, Outcome, SessionId, Submission, Table, Ticket, Written, decode_value,
};
use cellmesh_map::Stretch;
use cellmesh_resp::is_one_reply;
use cellmesh_types::Command;

use crate::access::User;
use crate::connection::ReadMode;
use crate::leaders::Stake;
use crate::notify::Publication;
use crate::wire::WalkStep;
use crate::work::{Script, Step, Work};

const SUMS: [&str; 9] =
    ["incr", "incrby", "incrbyfloat", "decr", "decrby", "hincrby", "hincrbyfloat", "zincrby", "json.numincrby"];

/// Each command that [hands out](hands_out) has one of these in its name.
const WORDS_OF_POPS: [&str; 8] = ["pop", "POP", "lmove", "LMOVE", "xreadgroup", "XREADGROUP", "claim", "CLAIM"];

pub(crate) type Job = cellmesh_forward::Job<Work>;
pub(crate) type Letter = cellmesh_forward::Letter<Work>;

/// Whether the command only adds to a number.
pub(crate) fn is_sum(command: &Command) -> bool {
    command.is_write && (command.is_of_stock() || SUMS.contains(&command.name))
}

/// Whether the command may add an element for a later pop.
#[inline]
pub(crate) fn enqueues(command: &Command) -> bool {
    command.is_write && !command.only_removes && matches!(command.group(), "list" | "set" | "sortedset" | "stream")
}

/// Whether the command takes an element from a queue, for its client to work on.
#[inline]
pub(crate) fn hands_out(command: &Command) -> bool {
    matches!(
        command.name.trim_start_matches('b'),
        "lpop"
            | "rpop"
            | "lmpop"
            | "lmove"
            | "rpoplpush"
            | "spop"
            | "zpopmin"
            | "zpopmax"
            | "zmpop"
            | "xreadgroup"
            | "xclaim"
            | "xautoclaim"
    )
}

impl cellmesh_forward::Work for Work {
    fn nothing() -> Self {
        Self::Command(Blob::default())
    }

    fn has_token(&self) -> bool {
        matches!(self, Self::Recall { .. }) || matches!(self, Self::Script(script) if script.attempt.is_some())
    }

    fn is_walk(&self) -> bool {
        matches!(self, Self::Scan(_) | Self::Search(_) | Self::Changes(_) | Self::Median(_))
            || matches!(self, Self::Led(step) if !matches!(step, WalkStep::Delete(_)))
    }

    fn walked(&self) -> &[Stretch] {
        self.scanned()
    }

    #[inline]
    fn further_reach(&self) -> Option<&[Stretch]> {
        self.script().filter(|_| self.has_program()).map(|script| script.further_reach().unwrap_or_default())
    }

    #[inline]
    fn may_widen(&self) -> bool {
        let is_confined = |script: &Script| script.passed.as_ref().is_some_and(|table| !table.local.contains(&false));
        self.has_program() && !self.script().is_some_and(is_confined)
    }

    fn widen(&mut self, found: &[Position]) -> Result<(), Failure> {
        match self {
            Self::Script(script) if found.is_empty() => script.foresee_messages(),
            Self::Script(script) if script.further_reach().is_some() => script.widen(found),
            _ => Err(Failure::CrossSlot),
        }
    }

    fn nature(&self) -> Nature {
        if self.has_program() {
            return Nature { enqueues: true, ..Nature::default() };
        }
        let writes = self.commands().filter(|(command, _)| command.is_write);
        let each = writes.map(|(command, args)| Nature {
            is_sum: is_sum(command),
            assignment: match (command.name, args.len()) {
                ("set", 3) | ("mset", _) => Some("set"),
                ("zadd", 4) | ("append" | "hset" | "sadd" | "edge.add", _) => Some(command.name),
                _ => None,
            },
            enqueues: enqueues(command),
        });
        let all = each.reduce(|all, one| Nature {
            is_sum: all.is_sum && one.is_sum,
            assignment: all.assignment.filter(|_| all.assignment == one.assignment),
            enqueues: all.enqueues || one.enqueues,
        });
        all.unwrap_or_default()
    }

    fn is_slow_to_start(&self) -> bool {
        // This is asked of every write, so only one with that word is parsed.
        let may_name_stock = |request: &Blob| {
            let start = &request[..request.len().min(30)];
            memchr::memchr(b'.', start).is_some_and(|at| at >= 5 && start[at - 5..at].eq_ignore_ascii_case(b"stock"))
        };
        !matches!(self, Self::Command(request) if !may_name_stock(request))
            && self.commands().any(|(command, _)| command.is_of_stock())
    }

    #[inline]
    fn decided_at(&self) -> Option<Position> {
        self.script()?.decided_at
    }

    fn only_appends(&self) -> bool {
        self.script().is_some_and(|script| script.watched.is_empty() && !self.has_program())
            && self.commands().any(|(command, args)| command.only_appends(&args))
            && self.commands().all(|(command, args)| Stake::of(command, &args) == Stake::Order)
    }

    fn follows_causes(&self) -> bool {
        match self {
            Self::Read(_, mode) | Self::Copy(_, mode) => *mode != ReadMode::Local,
            Self::Script(it) => {
                // A lock or an `XADD` must not wait for a ship's link because a queue of its tag was popped.
                let takes = || self.commands().any(|(it, _)| hands_out(it) || matches!(it.name, "getdel" | "hgetdel"));
                it.reads.mode != ReadMode::Local && (it.looks_at_keys() || (it.decided_at.is_some() && takes()))
            }
            _ => false,
        }
    }

    fn is_strict(&self) -> bool {
        matches!(
            self,
            Self::Read(_, ReadMode::Strict) | Self::Copy(_, ReadMode::Strict) | Self::Conflicts(_, ReadMode::Strict)
        ) || matches!(self, Self::Script(script) if script.reads.mode == ReadMode::Strict)
    }

    fn is_waiting_pop(&self) -> bool {
        self.script().is_none_or(|script| !script.is_transaction && script.attempt.is_none())
            && self.commands().any(|(command, args)| command.is_write && command.blocking(&args).is_some())
    }

    fn is_undone_if_given_up(&self) -> bool {
        self.script().is_some_and(|script| script.claim().is_some()) && self.is_waiting_pop()
    }

    fn hands_out(&self) -> bool {
        // The cell of a program's client does not learn what it has called.
        let may_pop =
            |text: &[u8]| WORDS_OF_POPS.iter().any(|word| memchr::memmem::find(text, word.as_bytes()).is_some());
        self.commands().any(|(command, _)| hands_out(command))
            || self.script().is_some_and(|script| script.programs().any(|it| it.is_write && may_pop(&it.source)))
    }

    fn set_insisting(&mut self, insists: bool) {
        match self {
            Self::Script(script) if insists && !script.insists() => script.steps.insert(0, Step::Insist),
            Self::Script(script) if !insists && script.insists() => drop(script.steps.remove(0)),
            _ => {}
        }
    }

    fn is_bid(&self) -> bool {
        matches!(self, Self::Bids(_))
    }

    fn fits(&self, reply: &[u8]) -> bool {
        let attached = self.script().filter(|script| script.returns_messages).and_then(|_| Publication::detach(reply));
        let reply = attached.map_or(reply, |(length, _)| &reply[..length]);
        !matches!(self, Self::Command(_) | Self::Read(..) | Self::Script(_) | Self::Change(_)) || is_one_reply(reply)
    }
}

impl cellmesh_forward::Login for User {
    fn index(&self) -> u16 {
        self.index
    }

    #[inline]
    fn edition(&self) -> u64 {
        self.edition()
    }

    fn credentials(&self) -> Blob {
        postcard::to_stdvec(&self.credentials()).expect("credentials are plain data").into()
    }

    fn as_vouched(&self) -> Option<&dyn cellmesh_forward::Login> {
        Some(&self.vouched)
    }
}
