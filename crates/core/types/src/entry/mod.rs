//! One key as one command sees it: of one type, and without what has expired or is sealed.
//!
//! Commands read and write through an [`Entry`], so none of them needs to know about deadlines, seals or mixed types.

mod seals;

use std::ops::ControlFlow;
use std::rc::Rc;

use cellmesh_crdt::{Actor, Blob, Closing, Closings, Dot, Key, Memo, NAME_BYTES, Unit, Vector, Version};

use self::seals::Veil;
use crate::expiry::{self, EXPIRY_UNIT, Expiry, Origin, Survivors, Unfinished};
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, Tags, for_each_unit, member_of, scan_prefix};
use crate::lost::Needs;
use crate::precedents::Precedence;
use crate::screened::Screened;
use crate::undoing::{Place, Popped};
use crate::{erasure, index, json, removal, value};

/// A locked key behind the rules of type and expiry.
pub(crate) struct Entry<'a> {
    /// The stored key behind its erasures, and that behind its deadlines if too much survives them to be copied.
    key: Screened<Screened<&'a mut dyn Key>>,
    /// What reads see, if some of the stored key has expired.
    survivors: Option<Box<Survivors>>,
    /// What reads see, if the whole key is sealed.
    veil: Option<Box<Veil>>,
    /// Whether the key or its members may have seals.
    has_seals: bool,
    tags: Tags,
    closings: Closings,
    /// The deadlines that this command's writes fall under. Known once it has begun to write.
    expiry: Option<Rc<Expiry>>,
    /// The type that the command asked for.
    expected: Option<Kind>,
    /// The time of its assignments, if that is not the clock's.
    fixed_time_ms: Option<u64>,
    /// Unless its cell has no part in the precedents of elements.
    pub(crate) precedence: Option<&'a dyn Precedence>,
    /// The key's name, if it has that.
    pub(crate) name: &'a [u8],
    is_writing: bool,
    has_added: bool,
    has_removed: bool,
}

impl<'a> Entry<'a> {
    /// Runs one command's work on a key, unless that has lost a payload.
    pub(crate) fn with<T>(stored: &'a mut dyn Key, work: impl FnOnce(&mut Self) -> T) -> T {
        Self::needing(Needs::All, stored, work)
    }

    /// The same for work that looks at only some values.
    pub(crate) fn needing<T>(needs: Needs, stored: &'a mut dyn Key, work: impl FnOnce(&mut Self) -> T) -> T {
        needs.check(stored);
        Self::despite_loss(stored, work)
    }

    /// The same for work that must go on, and can take a lost record for one that was never written.
    pub(crate) fn despite_loss<T>(stored: &'a mut dyn Key, work: impl FnOnce(&mut Self) -> T) -> T {
        let (mut tags, closings) = (index::tags(stored), stored.closings());
        // Deadlines tell writes apart by their dots, so one that has passed must not share a dot with what follows it.
        if tags.has_expiry() && expiry::is_ended_by_this_write(stored) {
            stored.number_pending();
        }
        let (mut stored, has_seals) = (Screened::erased(stored, tags), tags.has_seals());
        let mut survivors = tags.has_expiry().then(|| Survivors::take(&mut stored)).flatten();
        if let Some(survivors) = &mut survivors {
            tags = survivors.copied(&mut stored).map_or(tags, |copy| Tags::read(copy));
        }
        let mut entry = Self {
            key: Screened::open(stored),
            survivors,
            veil: None,
            has_seals,
            tags,
            closings,
            expiry: None,
            expected: None,
            fixed_time_ms: None,
            precedence: None,
            name: b"",
            is_writing: false,
            has_added: false,
            has_removed: false,
        };
        if has_seals {
            entry.draw_veil();
        }
        let result = work(&mut entry);
        entry.finish();
        entry.key.under.rest();
        result
    }

    /// The type that shows, unless the key does not exist.
    pub(crate) fn kind(&mut self) -> Option<Kind> {
        self.tags.kinds().find(|kind| self.shows(*kind))
    }

    /// Whether any unit of this type may be there, shown or not.
    pub(crate) fn may_have(&self, kind: Kind) -> bool {
        self.tags.has(kind)
    }

    pub(crate) fn exists(&mut self) -> bool {
        self.kind().is_some()
    }

    /// Whether another type is hidden behind the one that shows.
    pub(crate) fn has_several_types(&mut self) -> bool {
        self.tags.kinds().filter(|kind| self.shows(*kind)).count() > 1
    }

    pub(crate) fn is_stock(&mut self) -> bool {
        self.tags.has(Kind::Stock) && self.shows(Kind::Stock)
    }

    /// Refuses a key that shows another type. One that does not exist passes.
    pub(crate) fn expect(&mut self, kind: Kind) -> Outcome<()> {
        self.expected = Some(kind);
        let fits = self.tags.has_no_type_but(kind) || self.kind().is_none_or(|shown| shown == kind);
        if fits { Ok(()) } else { Err(Failure::WRONG_TYPE) }
    }

    /// Interprets one unit, if it is there.
    pub(crate) fn read<T>(&mut self, name: &[u8], read: impl FnOnce(&Unit, &[Closing]) -> Option<T>) -> Option<T> {
        read(Self::shown_of(&mut self.veil, &mut self.key, &mut self.survivors).unit(name)?, &self.closings)
    }

    /// Gives the command's assignments this time, which decides between concurrent ones.
    pub(crate) fn fix_time(&mut self, time_ms: u64) {
        self.fixed_time_ms = Some(time_ms);
    }

    /// Whether reads see a copy, which must follow each write.
    pub(crate) fn has_expired_data(&self) -> bool {
        self.survivors.is_some()
    }

    /// The names of a stream's consumers or pending entries that start so, and that show though their writes have ended.
    pub(crate) fn expired_dependents(&mut self, prefix: &[u8]) -> Vec<Blob> {
        self.survivors.as_mut().map_or_else(Vec::new, |it| it.expired_dependents(&mut self.key.under, prefix))
    }

    /// One unit with what has expired of it.
    pub(crate) fn stored_unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.stored().unit(name)
    }

    pub(crate) fn has_unit(&mut self, name: &[u8]) -> bool {
        self.read(name, |unit, closings| value::is_visible(unit, closings).then_some(())).is_some()
    }

    /// Interprets every member of a collection, in byte order.
    pub(crate) fn members<T>(&mut self, kind: Kind, read: impl Fn(&Unit, &[Closing]) -> Option<T>) -> Vec<(Blob, T)> {
        /// What a member takes in the list and in a reply, beside two copies of its content.
        const MEMBER_BYTES: usize = 128;
        const STEP_BYTES: usize = 1 << 20;
        const LIKELY_COUNT: usize = 16;
        let count = index::known_count(self.shown(), kind).unwrap_or(LIKELY_COUNT).min(STEP_BYTES / MEMBER_BYTES);
        let (closings, mut members) = (self.closings.clone(), Vec::with_capacity(count));
        let mut add = |unit: &Unit| {
            let member = read(unit, &closings).map(|value| members.push((member_of(unit), value)));
            member.map_or(0, |()| MEMBER_BYTES + 2 * unit.content_bytes())
        };
        if let Some(names) = index::few_occupied(self.shown()) {
            for name in names.iter().filter(|name| name[0] == kind.tag()) {
                let bytes = self.unit(name).map_or(0, &mut add);
                self.take_room(1, bytes);
            }
            return members;
        }
        let mut next = Some(Blob::new(&[kind.tag()]));
        while let Some(from) = next.take() {
            let mut bytes = 0;
            self.scan(&from, &mut |unit| {
                if unit.name[0] != kind.tag() || bytes >= STEP_BYTES {
                    next = (unit.name[0] == kind.tag()).then(|| unit.name.clone());
                    return ControlFlow::Break(());
                }
                bytes += add(unit);
                ControlFlow::Continue(())
            });
            self.take_room(1, bytes);
        }
        members
    }

    /// Removes a unit if it shows, and says whether it did.
    pub(crate) fn remove_unit(&mut self, name: &[u8]) -> bool {
        self.remove_unit_of(name, None)
    }

    /// The same for an element that a pop or a move gives.
    pub(crate) fn pop_unit(&mut self, name: &[u8], element: &Blob, place: Place) {
        self.remove_unit_of(name, Some(Popped { key: self.name, element, place }));
    }

    #[inline]
    fn remove_unit_of(&mut self, name: &[u8], popped: Option<Popped>) -> bool {
        let is_element = matches!(Kind::named(name), Some(Kind::List | Kind::Ranked));
        let (precedence, name_of_key) = (self.precedence.filter(|_| is_element), self.name);
        let was_there = self.read(name, |unit, closings| {
            value::is_visible(unit, closings).then(|| {
                precedence.inspect(|it| it.note_removal(name_of_key, Some(unit)));
                if let Some((precedence, popped)) = precedence.zip(popped) {
                    precedence.note_pop(popped, unit, closings);
                    precedence.note_given(popped.key, unit);
                }
            })
        });
        let was_there = was_there.is_some();
        if was_there {
            self.overwrite(name, b"");
            removal::remove_unit(self, name);
        } else if self.has_seals {
            self.clear_losers(name);
        }
        was_there
    }

    /// The units that reads see, for use with [`crate::index`]. Nothing may be written through it.
    pub(crate) fn shown(&mut self) -> &mut dyn Key {
        Self::shown_of(&mut self.veil, &mut self.key, &mut self.survivors)
    }

    #[inline]
    fn shown_of<'k>(
        veil: &'k mut Option<Box<Veil>>,
        key: &'k mut Screened<Screened<&'a mut dyn Key>>,
        survivors: &'k mut Option<Box<Survivors>>,
    ) -> &'k mut dyn Key {
        match veil {
            Some(veil) => &mut veil.blank,
            None => expiry::shown(key, survivors),
        }
    }

    /// The same with what has expired, which a longer life may still bring back.
    pub(crate) fn stored(&mut self) -> &mut dyn Key {
        match &mut self.veil {
            Some(veil) => &mut veil.blank,
            None => &mut self.key.under,
        }
    }

    /// Removes the key in every type, with its expiry but not its seals, and says whether it existed.
    pub(crate) fn delete(&mut self) -> bool {
        if self.is_veiled() {
            self.behind_veil(Self::delete);
            return false;
        }
        let existed = self.exists();
        if let Some(precedence) =
            self.precedence.filter(|_| existed && (self.tags.has(Kind::List) || self.tags.has(Kind::Ranked)))
        {
            precedence.note_removal(self.name, None);
        }
        if existed || self.tags.has_expiry() || self.survivors.is_some() || self.has_lost_edits() || self.has_losers() {
            self.set_deleting(true);
            if self.survivors.is_some() {
                let tags = index::tags(&mut self.key.under);
                // A large key loses what has expired along with the rest, and not one member at a time.
                if self.key.under.index().is_some() || erasure::is_needed(&mut self.key.under, tags) {
                    self.begin_write();
                    (self.survivors, self.tags) = (None, tags);
                }
            }
            self.delete_ended();
            self.begin_write();
            removal::remove_key(&mut self.key.under, self.tags);
            self.set_deleting(false);
            (self.tags, self.expiry, self.has_removed) = (index::tags(&mut self.key.under), None, false);
        }
        existed
    }

    /// Whether a key that shows nothing keeps edits that were concurrent with its deletion.
    pub(crate) fn has_lost_edits(&mut self) -> bool {
        let are_listed = |unit: &Unit, closings: &[Closing]| json::conflicts(unit, false, closings).pop();
        let mut sequences = self.tags.kinds().filter(|kind| kind.is_sequence());
        sequences.any(|kind| scan_prefix(self.shown(), &[kind.tag()], |_| ControlFlow::Break(())))
            || (self.tags.has(Kind::Document) && self.read(&[Kind::Document.tag()], are_listed).is_some())
    }

    /// Makes way for a value that replaces the key whatever its type, as `SET` does. A value of this type stays.
    pub(crate) fn make_way_for(&mut self, kind: Kind, keeps_deadline: bool) {
        self.end_key_seal();
        self.delete_ended();
        if self.tags.has_only(kind) {
            return;
        }
        self.begin_write();
        if self.tags.kinds().any(|other| other != kind && self.shows(other)) || self.has_losers() {
            let deadline_ms = keeps_deadline.then(|| self.deadline_ms()).flatten();
            self.delete();
            if deadline_ms.is_some() {
                self.set_deadline(deadline_ms);
            }
        } else if !keeps_deadline {
            expiry::leaving_traces(&mut self.key.under, expiry::remove_deadlines);
            self.expiry = None;
        }
    }

    /// When the key expires, unless it never does.
    pub(crate) fn deadline_ms(&mut self) -> Option<u64> {
        (self.tags.has_expiry() && !self.is_stock())
            .then(|| expiry::end_of_key_ms(&mut self.key.under, &mut self.survivors))?
    }

    /// Refuses a deadline that could not tell the members which are here from those of the same writes which are not.
    pub(crate) fn check_deadline(&mut self, deadline_ms: u64) -> Outcome<()> {
        const IN_PART: Failure = Failure::new(
            "ERR this cell has only a part of the key, so it takes no deadline until the rest has come or it is written anew",
        );
        expiry::can_take_deadline(&mut self.key.under, deadline_ms).then_some(()).ok_or(IN_PART)
    }

    /// Gives the key this life, whatever it had. `None` is `PERSIST`.
    pub(crate) fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        self.set_deadline_after(None, deadline_ms);
    }

    /// What a deadline needs of the key that its value replaces, to be read before that.
    pub(crate) fn origin(&mut self) -> Origin {
        if self.exists() { expiry::origin(&mut self.key.under, &mut self.survivors) } else { Origin::NEW }
    }

    /// Sets the deadline of a value that has replaced a key with this origin.
    pub(crate) fn set_deadline_after(&mut self, origin: Option<Origin>, deadline_ms: Option<u64>) {
        self.begin_write();
        let clock_ms = self.clock_ms();
        let deadline_ms = deadline_ms.map(|deadline| if deadline <= clock_ms { expiry::LONG_AGO_MS } else { deadline });
        expiry::set_deadline(&mut self.key.under, &mut self.survivors, origin, deadline_ms);
        self.tags.add(EXPIRY_UNIT);
        self.expiry = None;
    }

    /// Makes additions that end at this time, or never, whatever the key's deadline is. They take a dot of their own.
    pub(crate) fn write_until(&mut self, end_ms: Option<u64>, add: impl FnOnce(&mut Self)) {
        assert!(!self.has_added, "earlier additions would lose their deadline");
        self.end_key_seal();
        self.begin_write();
        self.number_pending();
        let under_no_life = Rc::new(expiry::read(&mut self.key.under));
        self.expiry = Some(under_no_life.clone());
        add(self);
        expiry::claim(&mut self.key.under, &under_no_life);
        let write = self.number_pending();
        if let Some(end_ms) = end_ms {
            expiry::claim_until(&mut self.key.under, write, end_ms);
            self.tags.add(EXPIRY_UNIT);
        }
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(EXPIRY_UNIT));
        (self.expiry, self.is_writing, self.has_added) = (None, false, false);
    }

    /// Makes writes that end with older ones which outlast the key's deadline, if that time is given. They then take a dot of their own.
    pub(crate) fn write_outlasting(&mut self, end_ms: Option<u64>, write: impl FnOnce(&mut Self)) {
        let Some(end_ms) = end_ms else { return write(self) };
        self.end_write();
        (self.is_writing, self.expiry) = (true, Some(Rc::new(Expiry::read_until(&mut self.key.under, end_ms))));
        write(self);
        self.end_write();
    }

    /// What is known of the rest of a key that is on its way back from a backup.
    pub(crate) fn unfinished(&mut self) -> Option<Unfinished> {
        self.tags.has_expiry().then(|| Unfinished::read(&mut self.key.under))?
    }

    /// Deletes what has expired of a key that does not exist, and the records that would hide its heirs.
    pub(crate) fn forget_ended(&mut self) {
        if self.survivors.is_some() {
            let (expiry, clock_ms) = (expiry::read(&mut self.key.under), self.clock_ms());
            // Deleting the key as a whole is cheaper, but takes the edits that a dark cell has brought since.
            if expiry.spares_an_edit(self.shown(), clock_ms) {
                expiry.make_way_for_heirs(&mut self.key.under, clock_ms);
                (self.survivors, self.tags) = (None, index::tags(&mut self.key.under));
            } else if expiry.has_running_life(clock_ms) {
                self.delete_ended();
            } else {
                self.delete();
            }
            self.is_writing = false;
        }
    }

    /// Begins additions that fall under no deadline but those which will name them.
    pub(crate) fn begin_write_apart(&mut self) {
        if self.tags.has_collection() {
            index::note_vacancy(&mut self.key.under);
        }
        (self.is_writing, self.expiry) = (true, Some(Rc::new(expiry::read(&mut self.key.under))));
    }

    /// Gives the additions so far a dot of their own, under the key's deadline, and returns it.
    pub(crate) fn end_write(&mut self) -> Dot {
        if let Some(expiry) = self.expiry.take().filter(|_| self.has_added) {
            expiry::claim(&mut self.key.under, &expiry);
        }
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(EXPIRY_UNIT));
        (self.is_writing, self.has_added) = (false, false);
        self.number_pending()
    }

    /// Settles the key's expiry before its first change, so that a refused or idle command writes nothing.
    pub(crate) fn begin_write(&mut self) {
        if std::mem::replace(&mut self.is_writing, true) {
            return;
        }
        if self.tags.has_collection() {
            index::note_vacancy(&mut self.key.under);
        }
        if self.tags.has_expiry() || self.survivors.is_some() {
            self.expiry = Some(Rc::new(expiry::read_for_write(&mut self.key.under, &mut self.survivors)));
        }
    }

    /// Deletes what has expired, for a write that replaces the whole key.
    fn delete_ended(&mut self) {
        if self.survivors.take().is_some() {
            let (expiry, clock_ms) = (expiry::read(&mut self.key.under), self.clock_ms());
            expiry::delete_ended(&mut self.key.under, &expiry, clock_ms);
            self.tags = index::tags(&mut self.key.under);
            // The command may have removed all that the deadline covered, and is still under it.
            if let Some(before) = &self.expiry {
                self.expiry = Some(Rc::new(before.read_again(&mut self.key.under)));
            } else if std::mem::take(&mut self.is_writing) {
                self.begin_write();
            }
        }
    }

    /// Deletes what has expired at a place that is being assigned or removed. No longer life brings that back.
    fn overwrite(&mut self, unit: &[u8], place: &[u8]) {
        self.begin_write();
        if let Some(survivors) = &mut self.survivors {
            let (expiry, clock_ms) = (expiry::read(&mut self.key.under), self.key.under.clock_ms());
            expiry::expire_place(&mut self.key.under, unit, place, &expiry, clock_ms);
            survivors.note_change(unit);
        }
    }

    /// The same at a place of a document that is being removed. An ended edit there may lie under one that goes now.
    pub(crate) fn remove_ended(&mut self, unit: &[u8], place: &[u8], marker: &[u8]) {
        self.overwrite(unit, place);
        self.hide_ended_texts(unit, marker);
    }

    /// Keeps a longer life from bringing back what a document's ended texts have where this part was changed.
    fn hide_ended_texts(&mut self, unit: &[u8], part: &[u8]) {
        if self.survivors.is_some() && unit == [Kind::Document.tag()] {
            let (expiry, clock_ms) = (expiry::read(&mut self.key.under), self.key.under.clock_ms());
            let hiding = |stored| json::hiding(stored, part, expiry.has_ended_in(stored, clock_ms));
            match self.key.under.unit(unit).and_then(hiding) {
                Some((part, Some(names))) => self.key.under.put(unit, &part, 0, names),
                Some((part, None)) => self.key.under.remove(unit, &part),
                None => {}
            }
        }
    }

    /// Ends a key that has lost its last member. What had expired before stays, for a longer life to keep.
    fn end_emptied(&mut self) {
        let has_losers = self.has_losers();
        if self.survivors.is_none() && !has_losers {
            // Mere remains of another type, such as a member's seal, are no reason to clear a list's lost edits.
            if self.tags.has_expiry() || self.exists() {
                self.delete();
            }
            return;
        }
        let (closings, emptied, mut hidden) = (self.closings.clone(), self.expected, Vec::new());
        for kind in self.tags.kinds().filter(|kind| Some(*kind) != emptied) {
            for_each_unit(self.shown(), &[kind.tag()], |unit| {
                hidden.extend(value::is_visible(unit, &closings).then(|| unit.name.clone()));
            });
        }
        hidden.iter().for_each(|name| _ = self.remove_unit(name));
        // What lost to a seal keeps its end, since it shows again if a cell that lacks it ends the seal.
        if !has_losers {
            expiry::remove_lives(&mut self.key.under);
        }
        self.expiry = None;
    }

    /// The deadlines that a write falls under, after [`Self::begin_write`].
    pub(crate) fn expiry(&self) -> Option<Rc<Expiry>> {
        self.expiry.clone()
    }

    fn shows(&mut self, kind: Kind) -> bool {
        value::shows(self.shown(), kind)
    }

    fn finish(&mut self) {
        // A key ends with its last member. Its deadline goes too, and a hidden type must not surface.
        let emptied = self.expected.filter(|kind| self.has_removed && !self.tags.has_only(*kind));
        if emptied.is_some_and(|kind| !self.shows(kind)) && !crate::parked::any(self) {
            self.end_emptied();
        }
        if let Some(expiry) = self.expiry.as_ref().filter(|_| self.has_added) {
            expiry::claim(&mut self.key.under, expiry);
        }
        if let Some(mut survivors) = self.survivors.take() {
            if self.is_writing {
                survivors.note_change(EXPIRY_UNIT);
            }
            index::of(&mut self.key.under).survivors = Some(survivors);
        }
    }
}

impl Key for Entry<'_> {
    fn unit(&mut self, name: &[u8]) -> Option<&Unit> {
        self.shown().unit(name)
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>) {
        self.shown().scan(from, visit);
    }

    fn put(&mut self, unit: &[u8], part: &[u8], time_ms: u64, payload: Blob) {
        if self.has_seals {
            self.make_room_for_part(unit, part);
        }
        if self.survivors.is_some() {
            match value::assigned_place(unit, part) {
                Some([]) if unit == [Kind::Document.tag()] => self.delete_ended(),
                Some(place) => self.overwrite(unit, place),
                None => {}
            }
        }
        self.begin_write();
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(unit));
        self.tags.add(unit);
        self.has_added = true;
        self.key.under.put(unit, part, time_ms, payload);
        self.hide_ended_texts(unit, part);
    }

    fn retain(&mut self, unit: &[u8], part: &[u8], keep: &dyn Fn(&Version) -> bool) {
        self.begin_write();
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(unit));
        self.has_removed = true;
        self.key.under.retain(unit, part, keep);
        self.hide_ended_texts(unit, part);
    }

    fn clear(&mut self) {
        self.delete();
    }

    fn number_pending(&mut self) -> Dot {
        self.key.under.number_pending()
    }

    fn memo(&mut self) -> &mut Option<Box<dyn Memo>> {
        self.shown().memo()
    }

    fn take_room(&mut self, count: usize, bytes: usize) {
        self.key.under.take_room(count, bytes);
    }

    fn note_counted(&mut self, deadline_ms: u64) {
        self.key.under.note_counted(deadline_ms);
    }

    fn counted_ms(&self) -> Option<u64> {
        self.key.under.counted_ms()
    }

    fn set_deleting(&mut self, is_deleting: bool) {
        self.key.under.set_deleting(is_deleting);
    }

    fn refuse_lost(&mut self, is_needed: &dyn Fn(&[u8], &[u8]) -> bool) {
        self.key.under.refuse_lost(is_needed);
    }

    fn actor(&self) -> Actor {
        self.key.under.actor()
    }

    fn round(&mut self) -> u64 {
        self.key.under.round()
    }

    fn closings(&mut self) -> Closings {
        self.closings.clone()
    }

    fn seen(&mut self) -> Vector {
        self.key.under.seen()
    }

    fn hybrid_time_ms(&mut self) -> u64 {
        self.fixed_time_ms.unwrap_or_else(|| self.key.under.hybrid_time_ms())
    }

    fn clock_ms(&self) -> u64 {
        self.key.under.clock_ms()
    }

    fn allows(&self, protocol: u8) -> bool {
        self.key.under.allows(protocol)
    }

    fn fresh_name(&mut self) -> [u8; NAME_BYTES] {
        self.key.under.fresh_name()
    }
}
