//! The rule of `docs/merging.md` for when a write ends, computed from a whole history. Cells must always show its result.
//!
//! The histories add members to a set, and give it lives. A set of steps is a number with a bit for each.

use cellmesh_types::testing::cells;

use crate::random_lives::{Step, Verdict, check, hear, life_ms, pass, play_histories};

const NEVER: u64 = u64::MAX;

#[derive(Clone, Copy, Default)]
struct Event {
    bit: u64,
    is_life: bool,
    /// A life's own end, or the one that `TTL` showed for a write.
    end_ms: u64,
    /// For a life, when the first of those was set that it goes on from.
    began_ms: u64,
    set_ms: u64,
    /// For a life, the first ones of all that it goes on from.
    roots: u64,
    /// The steps that its cell had heard of, and those of them that had not ended there.
    heard: u64,
    live: u64,
    /// For a life, the last two times at which its cell saw data end, the later first, and what had ended by the other.
    lapsed_ms: [u64; 2],
    earlier: u64,
    /// For a write, the lives that it was made under.
    under: u64,
    /// Its cell's last writes under a deadline. It says their time again, or gives them its own if it goes on with them.
    follows: u64,
    goes_on: bool,
    /// The write that last said its time.
    last_word: u64,
}

fn bits<'a>(events: impl IntoIterator<Item = &'a Event>) -> u64 {
    events.into_iter().fold(0, |all, event| all | event.bit)
}

/// The lives that no other has replaced.
fn standing(events: &[Event]) -> impl Iterator<Item = &Event> + Clone {
    events.iter().filter(|life| life.is_life && !events.iter().any(|it| it.is_life && it.heard & life.bit != 0))
}

/// Whether a write still has the time that it was made under: no life has seen it, and some of its own stand.
/// A life that goes on from one of those replaces all that its cell had seen, also one that had ended there.
fn has_own_time(write: &Event, events: &[Event]) -> bool {
    let lives = || events.iter().filter(|it| it.is_life);
    let roots = lives().filter(|life| write.under & life.bit != 0).fold(0, |all, life| all | life.roots);
    let replaced = lives().filter(|life| life.roots & roots != 0).fold(0, |all, life| all | life.heard);
    !write.is_life && write.under & !replaced != 0 && lives().all(|life| life.heard & write.last_word == 0)
}

/// What a life keeps: all that is about the same key, but for what its cell saw end.
fn kept_by(life: &Event, events: &[Event]) -> u64 {
    let (writes, ended) = (bits(events.iter().filter(|it| !it.is_life)), life.heard & !life.live);
    let mut kept = life.bit | life.live;
    for other in standing(events).cycle().take(standing(events).count().pow(2) + 1) {
        let expired = other.heard & !other.live;
        if life.began_ms <= other.lapsed_ms[usize::from(other.earlier != 0)] {
            kept |= expired & !ended;
        }
        if expired & kept & writes != 0 {
            kept |= other.bit | other.heard;
        }
        if other.live & writes & kept != 0 || other.roots & ended == 0 {
            kept |= other.bit | other.live;
        }
        kept &= !ended;
    }
    let claimed = bits(events.iter().filter(|write| has_own_time(write, events) && write.under & kept != 0));
    let overlapped = standing(events).filter(|other| life.began_ms <= other.lapsed_ms[0]);
    overlapped.fold(kept | claimed, |kept, other| kept | other.heard & !other.live & !other.earlier) & !ended
}

fn end_ms(event: &Event, events: &[Event]) -> u64 {
    let kept = standing(events).filter(|life| kept_by(life, events) & event.bit != 0).map(|life| life.end_ms);
    let is_timed = has_own_time(event, events);
    let lapsed = standing(events).any(|life| life.heard & event.bit != 0).then_some(0);
    // A write also gives its time to all that its lives cover, unless a cell has seen that end.
    let is_expired = standing(events).any(|life| life.heard & !life.live & event.bit != 0);
    let covers = |life: &&Event| (life.bit | life.live) & event.bit != 0 || (is_timed && event.under & life.bit != 0);
    let covering = bits(standing(events).filter(covers).filter(|_| !is_expired));
    let shared =
        events.iter().filter(|it| has_own_time(it, events) && (it.under & covering != 0 || it.bit == event.bit));
    let mut end_ms = kept.chain(lapsed).chain(shared.map(|write| write.end_ms)).max().unwrap_or(NEVER);
    while let Some(life) = standing(events).find(|life| (life.began_ms..life.end_ms).contains(&end_ms)) {
        end_ms = life.end_ms;
    }
    end_ms
}

/// Notes in a new life what its cell takes for ended.
fn note_lapse(life: &mut Event, known: &[Event], now_ms: u64) {
    let lapsed = || standing(known).filter(|it| it.heard & !it.live != 0);
    let ends_ms = known.iter().map(|it| end_ms(it, known)).filter(|end_ms| *end_ms < now_ms);
    let deleted_ms = standing(known).filter(|it| end_ms(it, known) == 0).map(|it| it.set_ms);
    let last_ms = ends_ms.chain(deleted_ms).chain(lapsed().map(|it| it.lapsed_ms[0])).max().unwrap_or(0);
    let earlier_ms = lapsed().flat_map(|it| it.lapsed_ms).filter(|end_ms| *end_ms < last_ms).max().unwrap_or(0);
    let earlier = lapsed().map(|it| if it.lapsed_ms[0] < last_ms { it.heard & !it.live } else { it.earlier });
    (life.lapsed_ms, life.earlier) = ([last_ms, earlier_ms], earlier.fold(0, |all, some| all | some) & !life.live);
}

/// The events that a cell has heard of.
fn known(heard: u64, events: &[Event]) -> Vec<Event> {
    let known = events.iter().filter(|it| heard & it.bit != 0);
    let mut known = Vec::from_iter(known.copied());
    for later in known.clone() {
        for write in known.iter_mut().filter(|write| later.follows & write.bit != 0) {
            write.last_word = later.bit;
            if later.goes_on {
                (write.under, write.end_ms) = (later.under, later.end_ms);
            }
        }
    }
    known
}

fn shows_what_the_rule_gives(steps: &[Step], deletes: bool) -> Verdict {
    let (mut cells, mut heard, mut events) = (cells::<3>(), [0_u64; 3], Vec::<Event>::new());
    let mut last_writes = [0; 3];
    for (index, &step) in steps.iter().enumerate() {
        let (bit, now_ms) = (1 << index, cells[0].clock_ms);
        let live = |known: &[Event], now_ms| bits(known.iter().filter(|it| end_ms(it, known) >= now_ms));
        if let Step::Add(here, _) | Step::Expire(here, _) | Step::Persist(here) = step {
            let known = known(heard[here], &events);
            let mut event = Event {
                bit,
                set_ms: now_ms,
                last_word: bit,
                heard: heard[here],
                live: live(&known, now_ms),
                ..Event::default()
            };
            let shown = Vec::from_iter(known.iter().filter(|it| !it.is_life && event.live & it.bit != 0));
            let deadline_ms = shown.iter().map(|it| end_ms(it, &known)).filter(|end_ms| *end_ms != NEVER).min();
            let line;
            (line, event.end_ms) = match step {
                Step::Expire(_, 0) => ("PEXPIRE k 0".to_owned(), 0),
                Step::Expire(_, time) => (format!("PEXPIRE k {}", life_ms(time, index)), now_ms + life_ms(time, index)),
                Step::Persist(_) => ("PERSIST k".to_owned(), NEVER),
                _ => (format!("SADD k {index}"), deadline_ms.unwrap_or(NEVER)),
            };
            let running = standing(&known).filter(|life| event.live & life.bit != 0);
            event.began_ms = running.clone().map(|life| life.began_ms).min().unwrap_or(now_ms);
            event.is_life = !matches!(step, Step::Add(..));
            let timed = shown.iter().filter(|it| has_own_time(it, &known));
            if event.is_life {
                let lives = timed.fold(bits(running), |lives, write| lives | write.under);
                let roots = known.iter().filter(|it| lives & it.bit != 0).fold(0, |all, life| all | life.roots);
                event.roots = if roots == 0 { bit } else { roots };
            } else if let Some(at_ms) = deadline_ms {
                let lives = running.filter(|it| it.end_ms == at_ms || end_ms(it, &known) <= at_ms);
                let lives = lives.filter(|it| it.end_ms >= now_ms || it.live & !event.live == 0);
                // If no life ends then, it shares the lives of the writes that do.
                let is_of_a_life = lives.clone().any(|life| end_ms(life, &known) >= at_ms);
                let shared = timed.filter(|it| !is_of_a_life && end_ms(it, &known) == at_ms);
                event.under = shared.fold(bits(lives), |under, write| under | write.under);
            }
            if event.is_life && event.heard & !event.live != 0 {
                note_lapse(&mut event, &known, now_ms);
            }
            let last = known.iter().find(|it| it.bit == last_writes[here] && has_own_time(it, &known));
            if let Some(last) = last.filter(|_| !event.is_life) {
                event.follows = last.bit | if last.goes_on { last.follows } else { 0 };
                event.goes_on = last.under & !event.under == 0 && end_ms(last, &known) == event.end_ms;
            }
            last_writes[here] = if event.is_life { last_writes[here] } else { bit };
            cells[here].run(&line);
            if !event.is_life || !shown.is_empty() {
                heard[here] |= bit;
                events.push(event);
            }
        } else {
            if let Step::Restart(here) = step {
                last_writes[here] = 0;
            }
            pass(step, index, &mut cells, deletes);
            hear(step, &mut heard);
        }
        for (cell, heard) in cells.iter_mut().zip(heard) {
            let known = known(heard, &events);
            let members = cell.run("SMEMBERS k");
            let shown = members.split(['[', ',', ' ', ']']).flat_map(str::parse::<u32>).map(|index| 1_u64 << index);
            let due = live(&known, cell.clock_ms) & bits(known.iter().filter(|it| !it.is_life));
            check(shown.sum::<u64>() == due, "a cell shows what the rule gives")?;
        }
    }
    Ok(())
}

#[test]
fn cells_show_what_the_rule_gives() {
    let is_played =
        |step: &Step| !matches!(step, Step::Assign(..) | Step::Remove(..) | Step::Delete(_) | Step::Replace(..));
    play_histories(is_played, shows_what_the_rule_gives);
}

#[test]
fn a_life_replaces_a_writes_lives_though_one_of_them_had_ended() {
    use Step::{Add, Expire, Hear, Keep, Tick};
    let first = [Add(0, 0), Hear(1, 0), Expire(1, 0), Add(1, 0), Tick, Add(2, 0), Expire(2, 1), Hear(0, 1)];
    let second = [Expire(0, 2), Hear(2, 1), Hear(0, 2), Expire(0, 1), Add(2, 1), Hear(0, 2), Tick];
    shows_what_the_rule_gives(&[&first[..], &second].concat(), true).unwrap();
    let first = [Add(1, 0), Add(2, 1), Add(0, 0), Expire(1, 2), Hear(0, 1), Expire(2, 4), Tick, Add(1, 1), Hear(2, 1)];
    let second = [Tick, Tick, Add(2, 1), Tick, Expire(0, 3), Hear(0, 2), Expire(0, 4), Add(1, 0)];
    shows_what_the_rule_gives(&[&first[..], &second, &[Keep { is_dark: false }]].concat(), true).unwrap();
    let first = [Add(2, 0), Add(1, 0), Hear(0, 1), Expire(0, 1), Expire(1, 3), Hear(0, 1), Hear(2, 1), Add(0, 0)];
    let second = [Expire(2, 1), Hear(0, 2), Hear(1, 0), Add(0, 0), Tick, Expire(1, 0), Hear(0, 1)];
    shows_what_the_rule_gives(&[&first[..], &second].concat(), true).unwrap();
}
