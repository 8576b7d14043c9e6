//! What outlasts a restart of the age of writes: whether the cell was dark, or how old a backlog of its own could be.
//!
//! Timelines are in memory, and a restart may take no time. So a cell that starts takes itself to have been joined all
//! along, unless its note says otherwise, or it now finds that it is dark.

use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::{Note, Replica};
use serde::{Deserialize, Serialize};

use super::{Ages, Tenures};
use crate::{Config, Neighbor};

const NOTE: &[u8] = b"dark";
const YOUNG: &[u8] = b"young";

/// A field cell's ages, with its wall clock then.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Youth {
    ages: Ages,
    unix_ms: u64,
    is_cut_off: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Linked,
    /// The same, with no old backlog. The note is renewed for as long as that holds.
    Young(Youth),
    /// It has just gone dark, and had no backlog either way. So no write is much older than the gap.
    Parted,
    /// For long enough to start the minute again.
    Dark,
}

impl State {
    fn note(self) -> Vec<u8> {
        match self {
            Self::Linked => b"no".into(),
            Self::Young(youth) => postcard::to_extend(&youth, YOUNG.to_vec()).expect("ages always encode"),
            Self::Parted => b"just".into(),
            Self::Dark => Vec::new(),
        }
    }

    fn of_note(note: &[u8]) -> Option<Self> {
        let young = note.strip_prefix(YOUNG).and_then(|youth| postcard::from_bytes(youth).ok()).map(Self::Young);
        young.or([Self::Parted, Self::Dark].into_iter().find(|state| state.note() == note))
    }
}

/// How a cell stands with its peers.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// Whether it has the word of all that it is linked to, and knows of no backlog either way.
    pub is_clear: bool,
    /// Whether homes speak for all that it holds.
    pub is_placed: bool,
    pub has_lost_link: bool,
    /// Whether none of its links has answered its latest writes.
    pub is_cut_off: bool,
}

#[derive(Default)]
pub(crate) struct Darkness {
    /// What the disk says, and when that is to be renewed.
    noted: State,
    renew_at: Duration,
    /// What it said at the start, until the first link has come.
    recalled: Option<Youth>,
    /// Since when it has had no link.
    since: Option<Duration>,
    /// When a link last brought bytes, and when it was last known to have no backlog with its homes.
    heard_at: Duration,
    level_at: Option<Duration>,
    /// Until then a link that has ended may come back with an old backlog.
    owes_until: Duration,
    was_clear: bool,
    has_linked: bool,
}

impl Darkness {
    /// Also returns what a cell that has just started can tell of its past.
    pub fn recall(replica: &Replica, config: &Config) -> (Self, Tenures) {
        let noted = match replica.note(NOTE) {
            Ok(Some(note)) => State::of_note(&note),
            // A new disk has had no link, and so has forgotten nothing.
            Ok(None) => replica.published().knowledge.is_empty().then_some(State::Dark),
            // A failed read is in the replica's health.
            Err(_) => None,
        };
        let mut new = Self { noted: noted.unwrap_or_default(), ..Self::default() };
        if let State::Young(youth) = new.noted {
            new.recalled = Some(youth);
        }
        let tenures = match new.noted {
            State::Linked | State::Young(_) => {
                new.owes_until = config.gap();
                Tenures::after_start(config.patience())
            }
            // A longer gap starts the minute again, and an older write would have been announced.
            State::Parted => Tenures::resumed(config.patience() + config.lag()),
            State::Dark => {
                new.since = Some(Duration::ZERO);
                Tenures::default()
            }
        };
        (new, tenures)
    }

    /// Hands on the ages that were noted before the start, as they are now. Call it before the first link is counted.
    ///
    /// The wall clock can only add to them. It shows a note that a failed disk had long ceased to renew.
    pub fn hand_on_ages(&mut self, tenures: &mut Tenures, replica: &Replica, config: &Config, now: Now) {
        // A full disk may have kept an outdated note, and shows itself only with the first write after the start.
        if !std::mem::replace(&mut self.has_linked, true) && replica.health().is_err() {
            (*tenures, self.recalled) = (Tenures::after_start(config.patience()), None);
            self.owes_until = config.gap();
        }
        if let Some(Youth { ages, unix_ms, is_cut_off }) = self.recalled.take() {
            let longest_gap = config.round() + config.patience() + now.uptime;
            let passed = longest_gap.max(Duration::from_millis(now.unix_ms.abs_diff(unix_ms)));
            tenures.recall(ages.after(passed), is_cut_off, now.uptime);
        }
    }

    /// Keeps the note true, and returns when to call again. What the disk refuses is tried again at the next call.
    pub fn follow(
        &mut self,
        (neighbors, standing): (&[Neighbor], Standing),
        tenures: &mut Tenures,
        replica: &Replica,
        config: &Config,
        Now { uptime: now, unix_ms }: Now,
    ) -> Option<Duration> {
        let (is_level, is_cut_off) = (standing.is_clear && standing.is_placed, standing.is_cut_off);
        self.heard_at = neighbors.iter().map(|it| now.saturating_sub(it.silence)).fold(self.heard_at, Duration::max);
        self.level_at = is_level.then_some(now).or(self.level_at);
        if self.since.is_some() && self.noted == State::Dark && now >= self.owes_until {
            tenures.limit(Ages::default(), now);
        }
        self.since = neighbors.is_empty().then(|| self.since.unwrap_or(now));
        if !std::mem::replace(&mut self.was_clear, standing.is_clear) && standing.has_lost_link {
            self.owes_until = now + config.gap();
        }
        let is_in_field = neighbors.iter().all(|it| !it.link.is_in_core() && !it.link.is_to_holder());
        if standing.is_clear && is_in_field && now >= self.owes_until {
            // An older write would have been announced.
            tenures.limit(Ages::default().after(config.lag()), now);
        }
        let dark_at = self.since.map(|since| since + config.patience());
        let was_level = self.level_at.is_some_and(|at| at + config.tick() >= self.heard_at);
        let state = match (dark_at, self.noted) {
            (Some(at), _) if now >= at => State::Dark,
            (Some(_), State::Parted | State::Dark) => self.noted,
            // A link that has missed a ping ends only some seconds later.
            _ if was_level && !is_level && neighbors.iter().all(|it| it.silence >= it.pause_max) => State::Parted,
            (Some(_), _) => self.noted,
            _ if replica.health().is_err() => State::Linked,
            (_, State::Young(youth)) if now < self.renew_at && youth.is_cut_off == is_cut_off => self.noted,
            _ => match tenures.ages(now) {
                ages if is_in_field && ages.with_core < config.due() => {
                    State::Young(Youth { ages, unix_ms, is_cut_off })
                }
                _ => State::Linked,
            },
        };
        let note = || vec![Note { name: NOTE.into(), value: Some(state.note().into()) }];
        // A full disk takes only the note that ends any grace, and so takes it once.
        let put = if state == State::Linked { Replica::put_notes_in_reserve } else { Replica::put_notes };
        if state != self.noted && put(replica, note()).is_ok() {
            (self.noted, self.renew_at) = (state, now + config.round());
        }
        // Idle neighbours need theirs most, since they would wait for each other's word after a start.
        let has_only_neighbors = !neighbors.is_empty() && neighbors.iter().all(|it| !it.link.is_uplink());
        let renew_at = (matches!(state, State::Young(_)) && has_only_neighbors).then_some(self.renew_at);
        dark_at.filter(|_| state != State::Dark).or(renew_at.filter(|at| *at > now))
    }
}
