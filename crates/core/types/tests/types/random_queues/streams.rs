//! The model of a stream with one group. An entry's value is the number of the deed that added it.

use cellmesh_crdt::Actor;
use cellmesh_resp::Reply;
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{History, Model, Seen, Site, items};

type Id = (u64, u64);

pub enum Deed {
    /// With its cell's name bits.
    Added(Id, u32),
    Removed(usize),
    Deleted,
    Destroyed,
    /// `XGROUP CREATE`, or `SETID` of the group that these creations have made.
    Set {
        creations: Seen,
        id: Id,
        is_back: bool,
    },
    /// Any command may store the groups of these creations as one.
    United(Seen),
    /// What the group of these creations has done with an entry.
    Handled {
        creations: Seen,
        entry: usize,
        how: How,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum How {
    Passed,
    Given,
    GivenWithNoAck,
    Forced,
    Acknowledged,
}

/// What a cell shows, by the entries' numbers.
struct Shown {
    entries: Vec<usize>,
    new: Vec<usize>,
    pending: Vec<usize>,
    /// The group's, if there is one.
    last_id: Option<Id>,
}

fn id_of(text: &str) -> Id {
    text.split('-').map(|part| part.parse().unwrap()).collect_tuple().unwrap()
}

fn spell((ms, sequence): Id) -> String {
    format!("{ms}-{sequence}")
}

fn numbers(entries: &Reply) -> Vec<usize> {
    items(entries).iter().map(|entry| show(&items(&items(entry)[1])[1]).parse().unwrap()).collect()
}

fn figure(site: &mut Site, name: &str) -> Option<String> {
    let info = show(&site.ask("XINFO GROUPS s"));
    Some(info.split_once(&format!("{name}, "))?.1.split([',', ']']).next()?.to_owned())
}

/// The history as one cell knows it.
struct View<'a> {
    history: &'a History<Deed>,
    seen: &'a Seen,
}

impl View<'_> {
    fn all(&self, is_chosen: impl Fn(usize, &Deed) -> bool) -> Vec<usize> {
        self.history.known(self.seen).filter(|(number, deed)| is_chosen(*number, deed)).map(|it| it.0).collect()
    }

    fn has_deadline(&self) -> bool {
        self.history.deadlines(self.seen).next().is_some()
    }

    fn live_entries(&self) -> Seen {
        let mut live = Seen::new();
        for (number, deed) in self.history.known(self.seen) {
            match deed {
                Deed::Added(..) => _ = live.insert(number),
                Deed::Removed(entry) => _ = live.remove(entry),
                Deed::Deleted => live.retain(|entry| !self.history.saw(number, *entry)),
                _ => {}
            }
        }
        live
    }

    /// The deeds that remove all that they saw of the group.
    fn endings(&self) -> Vec<usize> {
        self.all(|number, deed| match deed {
            Deed::Set { creations, .. } => creations.contains(&number),
            _ => matches!(deed, Deed::Deleted | Deed::Destroyed),
        })
    }

    /// The last deeds to set the group, unless they were removed.
    fn settings(&self) -> Vec<usize> {
        let all = self.all(|_, deed| matches!(deed, Deed::Set { .. }));
        let later = [all.clone(), self.endings()].concat();
        all.into_iter().filter(|setting| !later.iter().any(|later| self.history.saw(*later, *setting))).collect()
    }

    fn creations(&self) -> Seen {
        self.settings().into_iter().flat_map(|setting| self.history.creations(setting)).collect()
    }

    /// Whether the deed is of this very group, and nothing can have removed it.
    fn stands(&self, deed: usize) -> bool {
        let is_undisturbed =
            !self.has_deadline() && self.all(|_, deed| matches!(deed, Deed::Deleted | Deed::Destroyed)).is_empty();
        !self.endings().iter().any(|ending| self.history.saw(*ending, deed))
            && (is_undisturbed || self.creations().is_subset(&self.history.creations(deed)))
    }

    /// The creations that have ever been one group with this one.
    fn kin(&self) -> Seen {
        let mut kin = self.creations();
        let all = self.seen.iter().map(|deed| self.history.creations(*deed)).collect_vec();
        while let Some(more) = all.iter().find(|it| !it.is_disjoint(&kin) && !it.is_subset(&kin)) {
            kin.extend(more);
        }
        kin
    }

    fn handlings(&self, of: usize, ways: &[How]) -> Vec<usize> {
        self.all(|_, deed| matches!(deed, Deed::Handled { entry, how, .. } if *entry == of && ways.contains(how)))
    }

    fn check_entry(&self, entry: usize, is_new: bool, is_pending: bool) {
        let saw = |later: &usize, earlier: &usize| self.history.saw(*later, *earlier);
        let own_id = self.history.id(entry);
        let rewinds = self.all(|_, deed| matches!(deed, Deed::Set { id, is_back: true, .. } if *id < own_id));
        let is_in_force = |rewind: &usize| {
            let carrying = self.settings().iter().map(|it| it == rewind || saw(it, rewind)).collect_vec();
            if self.has_deadline() { !carrying.contains(&false) } else { carrying.contains(&true) }
        };
        let (reaches, kin) = (self.handlings(entry, &[How::Passed, How::Given, How::GivenWithNoAck]), self.kin());
        let is_kin = |deed: &usize| !self.history.creations(*deed).is_disjoint(&kin);
        let is_void = |reach: &usize| {
            !is_kin(reach)
                || rewinds.iter().any(|rewind| !saw(reach, rewind) && self.stands(*rewind) && is_in_force(rewind))
        };
        let was_in_sight = |rewind: &usize| {
            !self.history.may_expire(self.seen, *rewind) && !self.endings().iter().any(|ending| saw(ending, rewind))
        };
        let counts = |reach: &usize| {
            self.stands(*reach) && rewinds.iter().all(|rewind| saw(reach, rewind) && was_in_sight(rewind))
        };
        assert!(is_new || !reaches.iter().all(is_void), "the group is never given {entry}");
        assert!(!is_new || !reaches.iter().any(counts), "{entry} comes again as new");

        let deliveries = self.handlings(entry, &[How::Given, How::Forced]);
        let [acks, reads_with_no_ack, forced] =
            [How::Acknowledged, How::GivenWithNoAck, How::Forced].map(|how| self.handlings(entry, &[how]));
        // Removing a group counts as acknowledging what it had pending, if another cell keeps that group.
        let was_dropped = deliveries.iter().any(|it| is_kin(it) && self.endings().iter().any(|ending| saw(ending, it)));
        let is_open = |delivery: &usize| {
            let is_outdated = |end: &usize| saw(delivery, end);
            self.stands(*delivery) && acks.iter().chain(&reads_with_no_ack).all(is_outdated)
        };
        let is_ended = |delivery: &usize| {
            let wins = |ack: &usize| {
                !saw(delivery, ack) && reaches.iter().all(counts) && rewinds.is_empty() && forced.is_empty()
            };
            acks.iter().any(|ack| saw(ack, delivery) || wins(ack))
        };
        assert!(is_pending || was_dropped || !deliveries.iter().any(is_open), "nobody has acknowledged {entry}");
        assert!(!is_pending || !deliveries.iter().all(is_ended), "{entry} was acknowledged");
    }

    fn has_several_adders(&self) -> bool {
        let mut cells = self
            .history
            .known(self.seen)
            .filter_map(|it| if let Deed::Added(_, cell) = it.1 { Some(cell) } else { None });
        !cells.all_equal() && !self.has_deadline() && self.all(|_, deed| matches!(deed, Deed::Deleted)).is_empty()
    }
}

impl History<Deed> {
    fn id(&self, entry: usize) -> Id {
        let Some(Deed::Added(id, _)) = self.0[entry].0 else { panic!("{entry} is no entry") };
        id
    }

    fn entry(&self, id: &Reply) -> usize {
        let wanted = id_of(&show(id));
        self.0.iter().position(|(deed, _)| matches!(deed, Some(Deed::Added(id, _)) if *id == wanted)).unwrap()
    }

    fn creations(&self, deed: usize) -> Seen {
        match &self.0[deed].0 {
            Some(Deed::Set { creations, .. } | Deed::Handled { creations, .. } | Deed::United(creations)) => {
                creations.clone()
            }
            _ => Seen::new(),
        }
    }

    fn handle(&mut self, site: &mut Site, entries: impl IntoIterator<Item = usize>, how: How) {
        let creations = View { history: self, seen: &site.seen }.creations();
        for entry in entries {
            self.note(site, Deed::Handled { creations: creations.clone(), entry, how });
        }
    }

    fn shown(&self, site: &mut Site) -> Shown {
        Shown {
            entries: numbers(&site.ask("XRANGE s - +")),
            new: numbers(&site.copy(Actor(1)).ask("XREADGROUP GROUP g c STREAMS s >")),
            pending: items(&site.ask("XPENDING s g - + 999")).iter().map(|row| self.entry(&items(row)[0])).collect(),
            last_id: figure(site, "last-delivered-id").as_deref().map(id_of),
        }
    }

    fn checked(&self, site: &mut Site) -> Shown {
        let (shown, lag) = (self.shown(site), figure(site, "lag"));
        assert_eq!(lag, figure(&mut site.copy(Actor(1)), "lag"), "the lag depends on a cache");
        let view = View { history: self, seen: &site.seen };
        self.check_shown(view.seen, &shown.entries, &view.live_entries());
        let Some(lag) = lag else {
            assert!(view.settings().iter().all(|it| self.may_expire(view.seen, *it)), "the group is lost");
            return shown;
        };
        assert!(!view.settings().is_empty(), "the group was removed");
        assert!(
            !view.has_several_adders() || lag == shown.new.len().to_string(),
            "the lag is {lag} for {:?}",
            shown.new
        );
        assert!(shown.new.is_sorted_by_key(|entry| self.id(*entry)), "{:?} come out of order", shown.new);
        shown.entries.iter().for_each(|it| view.check_entry(*it, shown.new.contains(it), shown.pending.contains(it)));
        shown
    }

    fn add(&mut self, site: &mut Site, random: &mut StdRng) {
        let (number, clock_ms) = (self.0.len(), site.cell.clock_ms);
        let id = match random.random_range(0..20) {
            0 => spell((clock_ms + 100_000, number as u64)),
            1 | 2 => spell((clock_ms - random.random_range(0..9000), number as u64)),
            _ => "*".to_owned(),
        };
        let reply = site.tell(&format!("XADD s {id} n {number}"));
        if reply.is_error() {
            return assert_ne!(id, "*");
        }
        let id = id_of(&show(&reply));
        self.note(site, Deed::Added(id, site.cell.actor.name_bits()));
        let is_early = self.known(&site.seen).any(|it| matches!(it.1, Deed::Set { id: set_at, .. } if id <= *set_at));
        if is_early
            && let shown = self.shown(site)
            && shown.last_id.is_some()
            && !shown.new.contains(&number)
        {
            self.handle(site, [number], How::Passed);
        }
    }

    fn set(&mut self, site: &mut Site, before: &Shown, random: &mut StdRng) {
        let inside = before.entries.choose(random).map_or((0, 0), |entry| self.id(*entry));
        let places = ["0".to_owned(), "$".to_owned(), spell(inside), spell((site.cell.clock_ms + 2, 0))];
        let verb = if before.last_id.is_some() { "SETID s g ID" } else { "CREATE s g ID MKSTREAM" };
        site.tell(&format!("XGROUP {}", verb.replace(" ID", &format!(" {}", places.choose(random).unwrap()))));
        let id = self.shown(site).last_id.unwrap();
        let creations = match before.last_id {
            Some(_) => View { history: self, seen: &site.seen }.creations(),
            None => [self.0.len()].into(),
        };
        self.note(site, Deed::Set { creations, id, is_back: Some(id) < before.last_id });
        self.handle(site, before.entries.iter().copied().filter(|it| self.id(*it) <= id).collect_vec(), How::Passed);
    }

    fn trim(&mut self, site: &mut Site, before: &Shown, random: &mut StdRng) {
        let excess = random.random_range(0..=before.entries.len());
        let line = match before.entries.get(excess).filter(|_| random.random()) {
            Some(first) => format!("XTRIM s MINID {}", spell(self.id(*first))),
            None => format!("XTRIM s MAXLEN {}", before.entries.len() - excess),
        };
        assert_eq!(site.copy(Actor(1)).ask(&line), site.tell(&line), "the trim depends on a cache");
        let left = self.shown(site).entries;
        for (index, entry) in before.entries.iter().enumerate() {
            let is_late = before.entries[index + 1..].iter().any(|higher| !self.saw(*higher, *entry));
            let is_awaited = before.new.contains(entry) || before.pending.contains(entry);
            if left.contains(entry) {
                let is_behind_awaited = || before.entries[..=index].iter().any(|it| before.new.contains(it));
                assert!(index >= excess || is_awaited || is_behind_awaited(), "the trim has left {entry}");
            } else {
                assert!(index < excess && !(is_late && is_awaited), "the trim has taken {entry}");
                self.note(site, Deed::Removed(*entry));
            }
        }
    }

    fn finish(&mut self, site: &mut Site, before: &Shown, random: &mut StdRng) {
        let Some(&entry) = before.pending.choose(random) else { return };
        let id = spell(self.id(entry));
        let gone = |among: &[usize]| among.iter().copied().filter(|it| !before.entries.contains(it)).collect_vec();
        let (line, ended) = match random.random_range(0..10) {
            0 => ("XREADGROUP GROUP g c STREAMS s 0".to_owned(), Vec::new()),
            1 => (format!("XCLAIM s g heir 0 {id}"), gone(&[entry])),
            2 => ("XAUTOCLAIM s g heir 0 0".to_owned(), gone(&before.pending)),
            3 => {
                let held = items(&site.ask("XPENDING s g - + 999 heir"))
                    .iter()
                    .map(|row| self.entry(&items(row)[0]))
                    .collect();
                ("XGROUP DELCONSUMER s g heir".to_owned(), held)
            }
            _ => (format!("XACK s g {id}"), vec![entry]),
        };
        site.tell(&line);
        let left = before.pending.iter().copied().filter(|it| !ended.contains(it)).collect_vec();
        assert_eq!(self.shown(site).pending, left);
        self.handle(site, ended, How::Acknowledged);
    }
}

impl Model for Deed {
    const KEYS: &[&str] = &["s"];

    fn step(history: &mut History<Self>, site: &mut Site, random: &mut StdRng) {
        let before = history.checked(site);
        let creations = View { history, seen: &site.seen }.creations();
        (creations.len() > 1).then(|| history.note(site, Self::United(creations)));
        let chosen = before.entries.choose(random).map(|entry| (*entry, spell(history.id(*entry))));
        match (random.random_range(0..100), chosen) {
            (0..35, _) => history.add(site, random),
            (35..40, _) => history.trim(site, &before, random),
            (40..44, Some((entry, id))) => {
                site.tell(&format!("XDEL s {id}"));
                history.note(site, Self::Removed(entry));
            }
            (44, _) => {
                site.tell("DEL s");
                history.note(site, Self::Deleted);
            }
            _ if before.last_id.is_none() => history.set(site, &before, random),
            (45..54, _) => history.set(site, &before, random),
            (54, _) => {
                site.tell("XGROUP DESTROY s g");
                history.note(site, Self::Destroyed);
            }
            (55, Some((entry, id))) if !before.pending.contains(&entry) => {
                site.tell(&format!("XCLAIM s g c 0 {id} FORCE"));
                history.handle(site, [entry], How::Forced);
            }
            (56..78, _) => history.finish(site, &before, random),
            (draw, _) => {
                let count = random.random_range(1..4);
                let (option, how) = if draw < 81 { (" NOACK", How::GivenWithNoAck) } else { ("", How::Given) };
                let given = numbers(&site.tell(&format!("XREADGROUP GROUP g c COUNT {count}{option} STREAMS s >")));
                assert!(given.iter().eq(before.new.iter().take(count)), "{:?} were due", before.new);
                history.handle(site, given, how);
            }
        }
    }

    fn check(history: &History<Self>, site: &mut Site) -> String {
        history.checked(site);
        show(&site.ask("XINFO STREAM s FULL COUNT 0"))
    }
}
