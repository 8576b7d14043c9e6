//! Courier files between replicas in memory.
#![allow(clippy::unwrap_used)]

use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_courier::{Error, Label, Limits, Reader, Record, Writer, chunks, frames, unstored};
use cellmesh_crdt::{Actor, Frame, Key, Knowledge, Now, Position, RING, Spans, overlap};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Access, Config, JournalLimits, Notes, Replica, Source, TokenId, Verdict};
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const KEY: &[u8] = b"the ship's courier key";
const SMALL: Limits = Limits { content_bytes: 200, units: 3 };
const NOW: Now = Now { uptime: Duration::ZERO, unix_ms: 1_000 };

fn whole_ring() -> Spans {
    [RING.clone()].into_iter().collect()
}

struct Cell(Replica);

impl Cell {
    fn new(actor: u64) -> Self {
        Self::on(&MemoryDisk::default(), actor)
    }

    fn on(disk: &MemoryDisk, actor: u64) -> Self {
        // The third cell's journals keep nothing, so its files cannot name removals.
        let journal =
            JournalLimits { bytes_min: if actor == 3 { 0 } else { 1 << 20 }, leaf_bytes_max: 256, pages_max: 4 };
        let replica = disk.open(Config { journal, ..Config::default() }, Actor::from_random(actor << 32)).unwrap();
        replica.set_served(vec![Position(0)..=Position(u64::MAX)]);
        replica.set_accepted(whole_ring());
        Self(replica)
    }

    fn run(&self, line: &str) -> Reply {
        let args: Vec<&[u8]> = line.split(' ').map(str::as_bytes).collect();
        let command = Command::find(args[0]).unwrap();
        let executed = self.0.execute(&command.keys(&args), Access::Write, NOW, |keys, _| command.run(&args, keys));
        executed.unwrap().value
    }

    fn pack(&self) -> Vec<u8> {
        self.pack_beyond(&Knowledge::default())
    }

    fn pack_beyond(&self, theirs: &Knowledge) -> Vec<u8> {
        self.0.settle().unwrap();
        let label = Label::new("ship".into(), "ship".into(), [7; 32], self.0.format_version());
        let mut writer = Writer::new(Vec::new(), KEY, &label).unwrap();
        let (snapshot, spans) = (self.0.snapshot_to_hand_over().unwrap(), whole_ring());
        chunks(&self.0, &snapshot, (&spans, theirs), SMALL).for_each(|chunk| writer.write(&chunk.unwrap()).unwrap());
        let latest = unstored(&self.0, &snapshot, &spans, &self.0.published().knowledge).unwrap();
        latest.iter().for_each(|chunk| writer.write(chunk).unwrap());
        writer.finish().unwrap()
    }

    /// Calls `meanwhile` before each frame is merged. Returns the frames.
    fn unpack_beside(&self, mut file: &[u8], mut meanwhile: impl FnMut()) -> Result<Vec<Frame>, Error> {
        self.0.settle().unwrap();
        let label = Label::read(&mut file)?;
        let (mut reader, mut merged) = (Reader::new(file, KEY, &label), Vec::new());
        let mut snapshot = self.0.snapshot(&RING)?;
        while let Record::Chunk(chunk) = reader.read()? {
            // The chunks of a disk that is full build on earlier ones.
            if merged.iter().any(|frame: &Frame| overlap(&frame.span, &chunk.span).is_some()) {
                self.0.settle().unwrap();
                snapshot = self.0.snapshot(&RING)?;
            }
            self.0.add_closings(&chunk.closings(&chunk.span))?;
            for frame in frames((&snapshot, &self.0.latest_with_staged(&chunk.span)), &chunk, &chunk.span, SMALL) {
                let frame = frame?;
                meanwhile();
                assert!(!matches!(self.0.accept(&frame, Source(1), NOW)?, Verdict::Rejected { .. }));
                self.0.finish_shut_keys(NOW)?;
                merged.push(frame);
            }
        }
        Ok(merged)
    }

    fn unpack(&self, file: &[u8]) -> Result<Vec<Frame>, Error> {
        self.unpack_beside(file, || ())
    }
}

#[test]
fn files_carry_writes_and_removals_both_ways_and_list_only_the_news() {
    let (ship, depot) = (Cell::new(1), Cell::new(2));
    for line in ["SET stock 10", "SADD crew ana bo cy", "SET gone soon", "SET untouched same"] {
        depot.run(line);
    }
    ship.unpack(&depot.pack()).unwrap();
    for line in ["DECRBY stock 3", "SREM crew bo", "DEL gone"] {
        ship.run(line);
    }
    depot.run("INCRBY stock 5");
    depot.run("SADD crew di");

    let from_ship = ship.pack();
    ship.unpack(&depot.pack()).unwrap();
    let mut listed: Vec<_> =
        depot.unpack(&from_ship).unwrap().into_iter().flat_map(|frame| frame.keys).map(|delta| delta.key).collect();
    listed.sort();
    assert_eq!(listed, ["crew", "gone", "stock"].map(|key| key.as_bytes().into()));
    assert_eq!(depot.unpack(&from_ship).unwrap(), []);
    for cell in [ship, depot] {
        let replies = ["GET stock", "SCARD crew", "SISMEMBER crew bo", "GET gone"].map(|line| cell.run(line));
        assert_eq!(replies, [Reply::bulk("12"), Reply::Integer(3), Reply::Integer(0), Reply::Null]);
    }
}

#[test]
fn a_file_of_changes_is_small_names_its_removals_and_is_refused_by_a_reader_that_is_behind() {
    let [ship, depot, restored] = [1, 2, 3].map(Cell::new);
    (0..200).for_each(|index| drop(ship.run(&format!("SADD crew {index}"))));
    ship.run("SET gone soon");
    depot.unpack(&ship.pack()).unwrap();
    for line in ["SREM crew 7", "SADD crew ana", "DEL gone"] {
        ship.run(line);
    }
    let file = ship.pack_beyond(&depot.0.latest(&RING).0);
    assert!(file.len() < ship.pack().len() / 4);
    assert!(matches!(restored.unpack(&file), Err(Error::Behind)));
    let frames = depot.unpack(&file).unwrap();
    assert!(frames.iter().all(|frame| frame.removals.forgotten.is_empty()));
    let replies = ["SCARD crew", "SISMEMBER crew 7", "SISMEMBER crew ana", "EXISTS gone"].map(|line| depot.run(line));
    assert_eq!(replies, [200, 0, 1, 0].map(Reply::Integer));
}

#[test]
fn a_file_has_the_writes_and_removals_that_a_full_disk_keeps_out_of_the_store() {
    let (disk, depot) = (MemoryDisk::default(), Cell::new(2));
    let ship = Cell::on(&disk, 1);
    for line in ["SADD crew ana bo", "HSET gone a 1 b 2", "SET stock 10"] {
        ship.run(line);
    }
    ship.0.write_back().unwrap();
    for line in ["SREM crew bo", "DEL gone", "HSET gone c 3", "DECRBY stock 3"] {
        ship.run(line);
    }
    ship.0.settle().unwrap();
    disk.set_fault(Fault::Full);
    let file = ship.pack();
    assert!(!ship.0.snapshot(&RING).unwrap().knowledge().covers_all(&ship.0.published().knowledge));
    depot.run("HSET gone d 4");
    depot.unpack(&file).unwrap();
    let replies = ["SCARD crew", "HLEN gone", "GET stock"].map(|line| depot.run(line));
    assert_eq!(replies, [Reply::Integer(1), Reply::Integer(2), Reply::bulk("7")]);
}

#[test]
fn a_full_disks_removal_of_many_counts_spares_the_others() {
    let (disk, depot) = (MemoryDisk::default(), Cell::new(2));
    let ship = Cell::on(&disk, 1);
    let today = Vec::from_iter((0..9).map(|number| format!(r#""n{number}":0"#))).join(",");
    depot.run(&format!(r#"JSON.SET tally $ {{"total":0,"today":{{{today}}}}}"#));
    depot.run("JSON.NUMINCRBY tally $.total 1000");
    depot.run("JSON.NUMINCRBY tally $.today.* 1");
    ship.unpack(&depot.pack()).unwrap();
    ship.0.write_back().unwrap();
    ship.run("JSON.DEL tally $.today");
    ship.0.settle().unwrap();
    disk.set_fault(Fault::Full);
    depot.unpack(&ship.pack()).unwrap();
    assert_eq!(depot.run("JSON.GET tally"), Reply::bulk(r#"{"total":1000}"#));
    let saved = |cell: &Cell| {
        let units = |keys: &mut [&mut dyn Key], _: &mut Notes| {
            let mut units = Vec::new();
            keys[0].scan(b"", &mut |unit| {
                units.push(unit.clone());
                ControlFlow::Continue(())
            });
            units
        };
        cell.0.execute(&[b"tally"], Access::Read, NOW, units).unwrap().value
    };
    assert_eq!(saved(&depot), saved(&ship));
}

#[test]
fn a_disk_that_is_full_right_after_a_drop_still_packs_the_rest() {
    let (disk, depot, gone) = (MemoryDisk::default(), Cell::new(2), Position::of(b"gone"));
    let ship = Cell::on(&disk, 1);
    ship.run("MSET gone 1 kept 1");
    ship.0.write_back().unwrap();
    ship.run("INCR kept");
    ship.0.set_served(Vec::new());
    ship.0.drop_range(gone..=gone, Vec::new()).unwrap();
    ship.0.settle().unwrap();
    disk.set_fault(Fault::Full);
    assert!(ship.0.snapshot(&RING).is_err());
    depot.unpack(&ship.pack()).unwrap();
    assert_eq!(depot.run("GET kept"), Reply::bulk("2"));
}

#[test]
fn files_carry_the_closings_of_rounds() {
    let (ship, depot) = (Cell::new(1), Cell::new(2));
    depot.run("INCR stock");
    depot.0.close_round(&(Position(0)..=Position(u64::MAX)), 1).unwrap();
    ship.unpack(&depot.pack()).unwrap();
    let [there, here] = [&depot, &ship].map(|cell| cell.0.closings_of(Position::of(b"stock"), b"stock"));
    assert_eq!((there.len(), &there), (1, &here));
}

#[test]
fn files_that_are_read_late_twice_in_part_or_beside_others_lose_and_double_nothing() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let cells = [1, 2, 3].map(Cell::new);
        let (mut files, mut totals, mut members) = (vec![cells[0].pack()], [0; 4], Vec::new());
        for step in 0..150 {
            let (cell, file) = (&cells[random.random_range(0..3)], &files[random.random_range(0..files.len())]);
            match random.random_range(0..8) {
                0 | 1 => {
                    let counter = random.random_range(0..totals.len());
                    cell.run(&format!("INCRBY counter{counter} {step}"));
                    totals[counter] += step;
                }
                2 => {
                    cell.run(&format!("SADD crew {step}"));
                    members.push(step);
                }
                3 => members.retain(|member| {
                    random.random_bool(0.7) || cell.run(&format!("SREM crew {member}")) == Reply::Integer(0)
                }),
                4 => files.push(cell.pack()),
                5 => assert!(matches!(cell.unpack(&file[..random.random_range(0..file.len())]), Err(Error::CutShort))),
                _ => {
                    let other = &files[random.random_range(0..files.len())];
                    let beside = || _ = cell.unpack(&other[..random.random_range(0..=other.len())]);
                    cell.unpack_beside(file, beside).unwrap();
                }
            }
        }
        let last = cells.each_ref().map(Cell::pack);
        for cell in &cells {
            last.iter().chain(&files).for_each(|file| drop(cell.unpack(file).unwrap()));
            for (counter, total) in totals.into_iter().enumerate() {
                assert_eq!(cell.run(&format!("INCRBY counter{counter} 0")), Reply::Integer(total), "seed {seed}");
            }
            assert_eq!(cell.run("SCARD crew"), Reply::count(members.len()), "seed {seed}");
            assert!(members.iter().all(|member| cell.run(&format!("SISMEMBER crew {member}")) == Reply::Integer(1)));
        }
    }
}

#[test]
fn a_file_hides_its_data_and_any_changed_byte_is_noticed() {
    let (ship, depot) = (Cell::new(1), Cell::new(2));
    ship.run("SET manifest insulin");
    let file = ship.pack();
    assert!(!file.windows(7).any(|window| window == b"insulin" || window == b"manifes"));
    for index in 0..file.len() {
        let mut damaged = file.clone();
        damaged[index] ^= 0x40;
        assert!(depot.unpack(&damaged).is_err(), "byte {index}");
    }
    let mut input = &file[..];
    let label = Label::read(&mut input).unwrap();
    assert!(matches!(Reader::new(input, b"another ship's key", &label).read(), Err(Error::Damaged)));
}

/// The file was written by 0.1.0, and is never made again.
#[test]
fn a_file_of_the_first_release_is_read_and_new_files_have_a_later_format() {
    const VERSION_AT: usize = 16;
    let (old, depot) = (include_bytes!("release-0.1.0.courier"), Cell::new(2));
    depot.unpack(old).unwrap();
    let replies = ["GET stock", "SCARD crew", "HGET depot city"].map(|line| depot.run(line));
    assert_eq!(replies, [Reply::bulk("7"), Reply::Integer(2), Reply::bulk("Mombasa")]);
    assert_eq!(depot.0.closings_of(Position::of(b"stock"), b"stock").len(), 1);

    let mut new = depot.pack();
    assert_eq!((old[VERSION_AT], new[VERSION_AT]), (1, 9));
    new[VERSION_AT] = 1;
    assert!(matches!(depot.unpack(&new), Err(Error::Damaged)));
    new[VERSION_AT] = 10;
    assert!(matches!(depot.unpack(&new), Err(Error::Version(10))));
}

/// So was this one by 0.2.0, after `SET {s}stock 100` and `MESH ONCE order-1 DECRBY {s}stock 40` at `ship-1`.
#[test]
fn a_file_of_the_second_release_is_read_with_its_receipts() {
    let mut file = &include_bytes!("release-0.2.0.courier")[..];
    let label = Label::read(&mut file).unwrap();
    let mut reader = Reader::new(file, KEY, &label);
    let Record::Receipts(receipts) = reader.read().unwrap() else { panic!("the receipts come first") };
    let read = Vec::from_iter(receipts.iter().map(|receipt| (receipt.token, receipt.position)));
    assert_eq!(read, [(TokenId::new(&"ship-1".into(), None, b"order-1"), Position::of(b"{s}stock"))]);
    while !matches!(reader.read().unwrap(), Record::End) {}
}

/// And this one by 0.3.0, at a ship that had taken the first release's file and then ran `DEL depot` and `INCR stock`.
#[test]
fn a_file_of_the_third_release_is_read_with_its_removals() {
    let depot = Cell::new(2);
    depot.unpack(include_bytes!("release-0.1.0.courier")).unwrap();
    depot.unpack(include_bytes!("release-0.3.0.courier")).unwrap();
    assert_eq!(["GET stock", "EXISTS depot"].map(|line| depot.run(line)), [Reply::bulk("8"), Reply::Integer(0)]);
}

#[test]
fn a_file_has_a_burst_that_outran_history_before_the_disk_failed() {
    let disk = MemoryDisk::default();
    let ship = Cell::on(&disk, 1);
    let (depot, value) = (Cell::new(2), "v".repeat(1 << 20));
    depot.run("SADD crew ana ben");
    ship.unpack(&depot.pack()).unwrap();
    ship.0.write_back().unwrap();
    depot.run("SREM crew ana");
    ship.unpack(&depot.pack()).unwrap();
    let count = (Config::default().history_bytes >> 20) as i64 + 1;
    for _ in 0..count {
        ship.run(&format!("SET photo {value}"));
        ship.run("INCR photos");
        ship.0.settle().unwrap();
    }
    disk.set_fault(Fault::Full);
    let other = Cell::new(4);
    other.unpack(&ship.pack()).unwrap();
    let found = ["STRLEN photo", "INCRBY photos 0", "SCARD crew"].map(|line| other.run(line));
    assert_eq!(found, [1 << 20, count, 1].map(Reply::Integer));
}

#[test]
fn no_frame_of_a_file_ends_inside_a_small_key() {
    let limits = Limits { content_bytes: 1 << 17, units: 1_021 };
    // The third cell's files name no removals.
    for writer in [1, 3].map(Cell::new) {
        let reader = Cell::new(2);
        for command in ["SADD # a b c d e", "SREM # a b c"] {
            (0..1_500).for_each(|key| drop(writer.run(&command.replace('#', &format!("k{key}")))));
            let [mine, theirs] = [&writer, &reader].map(|cell| {
                cell.0.settle().unwrap();
                cell.0.snapshot(&RING).unwrap()
            });
            let mut ends = Vec::new();
            for chunk in chunks(&writer.0, &mine, (&whole_ring(), theirs.knowledge()), limits).map(Result::unwrap) {
                for frame in frames((&theirs, &Knowledge::default()), &chunk, &chunk.span, limits).map(Result::unwrap) {
                    assert!(matches!(reader.0.accept(&frame, Source(1), NOW), Ok(Verdict::Accepted(_))));
                    ends.push(frame.span.end);
                }
            }
            assert!(ends.len() > 2 && ends.iter().all(|end| end.start_of_cut_key().is_none()), "{ends:?}");
        }
        assert_eq!(reader.run("SCARD k700"), Reply::Integer(2));
    }
}

#[test]
fn a_disk_that_is_full_after_a_fill_packs_no_knowledge_without_its_rows() {
    let (giver, disk, all) = (Cell::new(1), MemoryDisk::default(), Position(0)..=Position(u64::MAX));
    giver.run("SET k 1");
    giver.pack();
    let taker = disk.open(Config::default(), Actor::from_random(2 << 32)).unwrap();
    taker.reserve_for_fills(&whole_ring());
    let mut source = giver.0.row_source(all.clone()).unwrap().unwrap();
    let mut sink = taker.row_sink(all, source.actors());
    sink.write(&source.read(1 << 20, 1 << 20).unwrap().unwrap().rows, &[]).unwrap();
    taker.fill(sink, source.knowledge().clone(), &source.marks().unwrap(), NOW).unwrap();
    taker.settle().unwrap();
    disk.set_fault(Fault::Full);
    let latest = unstored(&taker, &taker.snapshot(&RING).unwrap(), &whole_ring(), &taker.published().knowledge);
    assert!(matches!(latest, Err(Error::Unstored)));
}
