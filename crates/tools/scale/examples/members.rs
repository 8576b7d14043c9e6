//! Fills one key of a running cell, and times lookups and writes of random members. Every reply is compared with a model.
//!
//! `scripts/bench_collections.py` runs it. It prints each command with its depth and its commands a second.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_resp::{write_array_header, write_bulk, write_request};
use clap::Parser;
use futures_util::future::try_join_all;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Each has its own share of the members, so the order of one member's writes is known.
const CONNECTIONS: usize = 32;
const FILL_DEPTH: usize = 32;

#[derive(Parser)]
struct Options {
    port: u16,
    /// s, h, z or g: a set, a hash, a ranked list or a graph
    key: char,
    members: usize,
    /// The length of one run
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// Runs of each case, of which the median counts
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Commands in each pipeline
    #[arg(long, value_delimiter = ',', default_value = "1,16")]
    depths: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Case {
    Sismember,
    Sadd,
    Hget,
    Hset,
    Zscore,
    Zrank,
    Zadd,
    EdgeGet,
    EdgeOut,
    EdgeAdd,
}

/// What the key must hold.
struct Model {
    /// Each member's value, score or weight. It is 0 until the member is added.
    numbers: Vec<Cell<u32>>,
    ranks: Vec<u32>,
}

fn twelve_digits(number: usize) -> [u8; 12] {
    let (mut text, mut digits) = ([b'0'; 12], itoa::Buffer::new());
    let digits = digits.format(number).as_bytes();
    text[12 - digits.len()..].copy_from_slice(digits);
    text
}

impl Model {
    fn rank(&mut self) {
        let order = (0..self.numbers.len()).sorted_by_cached_key(|&member| self.numbers[member].get());
        self.ranks = vec![0; self.numbers.len()];
        order.zip(0..).for_each(|(member, rank)| self.ranks[member] = rank);
    }

    /// Appends the request and its reply. `known` is the member's number or rank, and a write gives it `fresh`.
    fn add(
        &self,
        case: Case,
        member: usize,
        (known, fresh): (u32, u32),
        requests: &mut Vec<u8>,
        replies: &mut Vec<u8>,
    ) {
        let (name, number, mut digits) = (&twelve_digits(member), &twelve_digits(fresh as usize), itoa::Buffer::new());
        let args: &[&[u8]] = match case {
            Case::Sismember => &[b"SISMEMBER", b"s", name],
            Case::Sadd => &[b"SADD", b"s", name],
            Case::Hget => &[b"HGET", b"h", name],
            Case::Hset => &[b"HSET", b"h", name, number],
            Case::Zscore => &[b"ZSCORE", b"z", name],
            Case::Zrank => &[b"ZRANK", b"z", name],
            Case::Zadd => &[b"ZADD", b"z", number, name],
            Case::EdgeGet => &[b"EDGE.GET", b"g", name, b"hub"],
            Case::EdgeOut => &[b"EDGE.OUT", b"g", name],
            Case::EdgeAdd => &[b"EDGE.ADD", b"g", name, b"hub", number],
        };
        write_request(args, requests);
        let text = digits.format(known).as_bytes();
        match case {
            Case::Sismember => replies.extend(b":1\r\n"),
            Case::Hget => write_bulk(&twelve_digits(known as usize), replies),
            Case::Zscore => write_bulk(text, replies),
            Case::Zrank => [b":", text, b"\r\n"].into_iter().for_each(|piece| replies.extend(piece)),
            Case::EdgeGet => {
                write_array_header(2, replies);
                write_bulk(text, replies);
                replies.extend(b"$-1\r\n");
            }
            Case::EdgeOut => {
                write_array_header(1, replies);
                write_request(&[b"hub", text], replies);
            }
            Case::Sadd | Case::Hset | Case::Zadd | Case::EdgeAdd => {
                replies.extend(if self.numbers[member].replace(fresh) == 0 { b":1\r\n" } else { b":0\r\n" });
            }
        }
    }

    /// Runs the case on one connection for each of these members, and returns how many they were.
    async fn run(
        &self,
        link: &mut Client,
        case: Case,
        depth: usize,
        mut members: impl Iterator<Item = usize>,
    ) -> Result<usize> {
        let (mut count, mut batch, [mut requests, mut right, mut found]) = (0, Vec::new(), [const { Vec::new() }; 3]);
        loop {
            batch.extend(members.by_ref().take(depth).map(|member| (member, 0)));
            if batch.is_empty() {
                return Ok(count);
            }
            count += batch.len();
            // In a loop of their own, the model's cache misses overlap.
            for (member, known) in &mut batch {
                *known = if case == Case::Zrank { self.ranks[*member] } else { self.numbers[*member].get() };
            }
            for (member, known) in batch.drain(..) {
                let fresh = link.random.random_range(1..=self.numbers.len() as u32);
                self.add(case, member, (known, fresh), &mut requests, &mut right);
            }
            link.stream.write_all(&requests).await?;
            while found != right {
                found.reserve(2 * right.len());
                ensure!(link.stream.read_buf(&mut found).await? > 0, "the cell closed the connection");
                let [asked, got, wanted] = [&requests, &found, &right].map(|bytes| bytes.escape_ascii());
                ensure!(right.starts_with(&found), "{asked} gave {got} and not {wanted}");
            }
            [&mut requests, &mut right, &mut found].into_iter().for_each(Vec::clear);
        }
    }

    async fn run_on_all(&self, links: &mut [Client], case: Case) -> Result<()> {
        let share = |first| (first..self.numbers.len()).step_by(CONNECTIONS);
        let runs = links.iter_mut().enumerate().map(|(first, link)| self.run(link, case, FILL_DEPTH, share(first)));
        try_join_all(runs).await.map(drop)
    }

    async fn rate(&self, links: &mut [Client], case: Case, depth: usize, time: Duration) -> Result<f64> {
        let started = Instant::now();
        let runs = links.iter_mut().enumerate().map(|(first, link)| {
            let (mut random, share) =
                (SmallRng::from_rng(&mut link.random), (self.numbers.len() - first).div_ceil(CONNECTIONS));
            let counts = (0..).take_while(move |count| count % depth > 0 || started.elapsed() < time);
            self.run(link, case, depth, counts.map(move |_| first + CONNECTIONS * random.random_range(0..share)))
        });
        Ok(try_join_all(runs).await?.into_iter().sum::<usize>() as f64 / started.elapsed().as_secs_f64())
    }
}

struct Client {
    stream: TcpStream,
    random: SmallRng,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    ensure!(options.members >= CONNECTIONS && options.repeats > 0, "there are too few members or runs");
    let (reads, write): (&[Case], _) = match options.key {
        's' => (&[Case::Sismember], Case::Sadd),
        'h' => (&[Case::Hget], Case::Hset),
        'z' => (&[Case::Zscore, Case::Zrank], Case::Zadd),
        _ => (&[Case::EdgeGet, Case::EdgeOut], Case::EdgeAdd),
    };
    let mut links = Vec::new();
    for _ in 0..CONNECTIONS {
        let stream = TcpStream::connect(("127.0.0.1", options.port)).await?;
        stream.set_nodelay(true)?;
        links.push(Client { stream, random: rand::make_rng() });
    }
    let mut model = Model { numbers: vec![Cell::new(0); options.members], ranks: Vec::new() };
    model.run_on_all(&mut links, write).await?;
    model.rank();
    for (&case, &depth) in reads.iter().chain([&write]).cartesian_product(&options.depths) {
        let mut rates = Vec::new();
        for _ in 0..options.repeats {
            rates.push(model.rate(&mut links, case, depth, Duration::from_secs_f64(options.seconds)).await?);
        }
        rates.sort_by(f64::total_cmp);
        let name = format!("{case:?}").replace("Edge", "Edge.").to_uppercase();
        println!("{name} {depth} {:.0}", rates[rates.len() / 2]);
    }
    // What the writes left is read back.
    model.rank();
    for &case in reads {
        model.run_on_all(&mut links, case).await?;
    }
    Ok(())
}
