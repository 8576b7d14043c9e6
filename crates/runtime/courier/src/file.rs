//! The bytes of a courier file: a plain label, then records that are each compressed and sealed, then an end mark.
//!
//! The file's key is derived from the field cell's courier key and the whole label, which has a random salt. A record's
//! nonce is its number. So no record can be changed, reordered or moved to another file, and neither can the label.

use std::io::{Read, Write};

use cellmesh_crdt::{Border, CellId, Knowledge, Spans, protocol};
use cellmesh_replica::{Receipt, Voucher};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
use serde::{Deserialize, Serialize};

use crate::{Chunk, Error};

const MAGIC: &[u8; 16] = b"cellmesh courier";
const LABEL_BYTES_MAX: u32 = 1024;
/// Room for the largest value that a client may send.
const RECORD_BYTES_MAX: u32 = 1 << 30;
/// A drive is faster than any higher level.
const COMPRESSION_LEVEL: i32 = 1;

/// The part of a file that anyone can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The field cell that the file comes from or goes to, and whose courier key seals it.
    pub field_cell: CellId,
    /// The cell that wrote it.
    pub writer: CellId,
    salt: [u8; 32],
    /// It stands before the label, and the file's key depends on it too.
    ///
    /// Format 1 had no receipts, and those of format 2 had no effects. Neither named removals. Format 4 adds floors, and items that an
    /// earlier release would misread. Format 5 adds more such items. From 6 on it is the [protocol] that the writer's store allows.
    #[serde(skip)]
    pub version: u8,
}

impl Label {
    /// For a new file. The salt must be random, and never used for another file.
    pub fn new(field_cell: CellId, writer: CellId, salt: [u8; 32], version: u8) -> Self {
        Self { field_cell, writer, salt, version }
    }

    /// Reads the start of a file. Nothing vouches for the label until a [`Reader`] has opened a record.
    pub fn read(input: &mut impl Read) -> Result<Self, Error> {
        let mut start = [0; MAGIC.len() + 1];
        input.read_exact(&mut start)?;
        match start {
            [magic @ .., _] if magic != *MAGIC => Err(Error::Foreign),
            [.., version] if (1..=protocol::latest()).contains(&version) => {
                let label = postcard::from_bytes(&read_record(input, LABEL_BYTES_MAX)?).map_err(|_| Error::Damaged)?;
                Ok(Self { version, ..label })
            }
            [.., version] => Err(Error::Version(version)),
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a label always encodes")
    }
}

/// What follows the label.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<C = Chunk> {
    /// The end mark.
    End,
    /// Data.
    Chunk(C),
    /// Those of writes in the chunks that follow.
    Receipts(Vec<Receipt>),
    /// The writes in those chunks whose receipts may be missing.
    Floor(Knowledge),
    /// The writes of its own that a field cell's file is about to bring.
    Own(Knowledge),
    /// The writes that the writer has for only a part of one key, so that the chunks before this bring no more of them.
    Uneven(Knowledge),
    /// Those for the writes in the chunks that follow.
    Vouchers(Vec<Voucher>),
    /// The cluster's users and other settings, as a core cell has signed them.
    Settings(Vec<u8>),
}

impl Record {
    /// The record, unless no cell would have written it.
    pub fn checked(self) -> Result<Self, Error> {
        if matches!(&self, Self::Chunk(chunk) if !chunk.is_well_formed()) { Err(Error::Malformed) } else { Ok(self) }
    }

    /// The places that it speaks of.
    pub fn spans(&self) -> Spans {
        match self {
            Self::End | Self::Own(_) | Self::Vouchers(_) | Self::Settings(_) => Spans::new(),
            Self::Chunk(chunk) => Spans::from_iter([chunk.span.clone()]),
            Self::Receipts(receipts) => receipts.iter().map(|it| Border::around(it.position..=it.position)).collect(),
            Self::Floor(known) | Self::Uneven(known) => known.spans(),
        }
    }
}

struct Seal {
    key: LessSafeKey,
    records: u64,
}

impl Seal {
    fn new(courier_key: &[u8], label: &Label) -> Self {
        let secret = Salt::new(HKDF_SHA256, &label.to_bytes()).extract(courier_key);
        let key =
            secret.expand(&[MAGIC, &[label.version]], &AES_256_GCM).expect("one key is not too long for HKDF").into();
        Self { key: LessSafeKey::new(key), records: 0 }
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.records.to_le_bytes());
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Writes one file.
pub struct Writer<W> {
    output: W,
    seal: Seal,
}

impl<W: Write> Writer<W> {
    /// Writes the label.
    pub fn new(mut output: W, courier_key: &[u8], label: &Label) -> Result<Self, Error> {
        output.write_all(MAGIC)?;
        output.write_all(&[label.version])?;
        write_record(&mut output, &label.to_bytes())?;
        Ok(Self { output, seal: Seal::new(courier_key, label) })
    }

    /// Adds a chunk.
    pub fn write(&mut self, chunk: &Chunk) -> Result<(), Error> {
        self.write_sealed(&Record::Chunk(chunk))
    }

    /// Adds receipts, which must come before the chunks that have their writes.
    pub fn write_receipts(&mut self, receipts: Vec<Receipt>) -> Result<(), Error> {
        self.write_sealed(&Record::Receipts(receipts))
    }

    /// Adds a floor of receipts, unless it is empty. It too must come before the chunks.
    pub fn write_floor(&mut self, floor: Knowledge) -> Result<(), Error> {
        if floor.is_empty() { Ok(()) } else { self.write_sealed(&Record::Floor(floor)) }
    }

    /// Adds a signed table of settings.
    pub fn write_settings(&mut self, signed: Vec<u8>) -> Result<(), Error> {
        self.write_sealed(&Record::Settings(signed))
    }

    /// Adds vouchers, unless there are none. They too must come before the chunks.
    pub fn write_vouchers(&mut self, vouchers: Vec<Voucher>) -> Result<(), Error> {
        if vouchers.is_empty() { Ok(()) } else { self.write_sealed(&Record::Vouchers(vouchers)) }
    }

    /// Says which writes of its own the writer has, so that a reader of only a part can tell what it lacks.
    pub fn write_own(&mut self, writes: Knowledge) -> Result<(), Error> {
        self.write_sealed(&Record::Own(writes))
    }

    /// Writes what [`Replica::uneven`](cellmesh_replica::Replica::uneven) says of a key, unless that is nothing.
    pub fn write_uneven(&mut self, uneven: Knowledge) -> Result<(), Error> {
        if uneven.is_empty() { Ok(()) } else { self.write_sealed(&Record::Uneven(uneven)) }
    }

    /// Writes the end mark, and gives the output back.
    pub fn finish(mut self) -> Result<W, Error> {
        self.write_sealed(&Record::End)?;
        Ok(self.output)
    }

    fn write_sealed(&mut self, record: &Record<&Chunk>) -> Result<(), Error> {
        let plain = postcard::to_stdvec(record).expect("a record always encodes");
        let mut record = zstd::bulk::compress(&plain, COMPRESSION_LEVEL)?;
        let nonce = self.seal.next_nonce();
        self.seal.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut record).map_err(|_| Error::Malformed)?;
        write_record(&mut self.output, &record)
    }
}

/// Reads the records that follow a [`Label`].
pub struct Reader<R> {
    input: R,
    seal: Seal,
    version: u8,
}

impl<R: Read> Reader<R> {
    /// Takes an input from which the label was just read.
    pub fn new(input: R, courier_key: &[u8], label: &Label) -> Self {
        Self { input, seal: Seal::new(courier_key, label), version: label.version }
    }

    /// The next record. The last is [`Record::End`].
    pub fn read(&mut self) -> Result<Record, Error> {
        let mut record = read_record(&mut self.input, RECORD_BYTES_MAX)?;
        let nonce = self.seal.next_nonce();
        let packed = self.seal.key.open_in_place(nonce, Aad::empty(), &mut record).map_err(|_| Error::Damaged)?;
        let mut plain = Vec::new();
        let unpacked = zstd::Decoder::with_buffer(&*packed)?.take(RECORD_BYTES_MAX.into()).read_to_end(&mut plain);
        unpacked.ok().and_then(|_| self.decode(&plain).ok()).ok_or(Error::Malformed)?.checked()
    }

    fn decode(&self, plain: &[u8]) -> postcard::Result<Record> {
        const CHUNK_TAG: u8 = 1;
        const RECEIPTS_TAG: u8 = 2;
        if let (..=2, [CHUNK_TAG, chunk @ ..]) = (self.version, plain) {
            return Chunk::from_early_bytes(chunk).map(Record::Chunk);
        }
        let (2, [RECEIPTS_TAG, receipts @ ..]) = (self.version, plain) else { return postcard::from_bytes(plain) };
        let without_effects = |(dot, position, token)| Receipt { dot, position, token, effects: Vec::new() };
        Ok(Record::Receipts(postcard::from_bytes::<Vec<_>>(receipts)?.into_iter().map(without_effects).collect()))
    }
}

fn write_record(output: &mut impl Write, record: &[u8]) -> Result<(), Error> {
    output.write_all(&u32::try_from(record.len()).map_err(|_| Error::Malformed)?.to_le_bytes())?;
    Ok(output.write_all(record)?)
}

fn read_record(input: &mut impl Read, bytes_max: u32) -> Result<Vec<u8>, Error> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let length = Some(u32::from_le_bytes(length)).filter(|&length| length <= bytes_max).ok_or(Error::Damaged)?;
    let mut record = Vec::new();
    input.take(length.into()).read_to_end(&mut record)?;
    if record.len() < length as usize { Err(Error::CutShort) } else { Ok(record) }
}
