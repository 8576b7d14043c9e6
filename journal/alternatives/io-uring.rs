//! The most that io_uring could save: a server that answers `+OK` to every read, on one thread, built both ways.
//!
//! It needs the crates `io-uring` 0.7 and `mio` 1 (with `net` and `os-poll`). Run it as `PROGRAM epoll|uring PORT`, and
//! load it with `valkey-benchmark -t set -d 256 -c 256`. Every second it prints its rate and its processor time.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use io_uring::{IoUring, cqueue, opcode, squeue, types::Fd};
use mio::{Events, Interest, Poll, Token};

const REPLY: &[u8] = b"+OK\r\n";
const BUFFER_BYTES: usize = 1024;
const BUFFERS: u16 = 1024;
static ANSWERED: AtomicU64 = AtomicU64::new(0);

fn main() -> std::io::Result<()> {
    let args: Vec<_> = std::env::args().collect();
    let listener = TcpListener::bind(format!("127.0.0.1:{}", args[2]))?;
    std::thread::spawn(report);
    if args[1] == "epoll" { with_epoll(listener) } else { with_uring(listener) }
}

fn report() {
    let mut spent_ns = 0;
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let times = std::fs::read_to_string("/proc/self/schedstat").unwrap();
        let before = std::mem::replace(&mut spent_ns, times.split(' ').next().unwrap().parse::<u64>().unwrap());
        let count = ANSWERED.swap(0, Relaxed).max(1);
        println!("{count} a second, {} ns each", (spent_ns - before) / count);
    }
}

/// As a cell does it: edge-triggered, and a short read shows that the socket is empty.
fn with_epoll(listener: TcpListener) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let (mut listener, mut poll) = (mio::net::TcpListener::from_std(listener), Poll::new()?);
    let (mut events, mut clients, mut buffer) = (Events::with_capacity(1024), Vec::new(), [0; BUFFER_BYTES]);
    poll.registry().register(&mut listener, Token(usize::MAX), Interest::READABLE)?;
    loop {
        poll.poll(&mut events, None)?;
        for event in &events {
            let Some(client) = clients.get_mut(event.token().0) else {
                while let Ok((mut client, _)) = listener.accept() {
                    poll.registry().register(&mut client, Token(clients.len()), Interest::READABLE)?;
                    clients.push(client);
                }
                continue;
            };
            if let Ok(1..) = client.read(&mut buffer) {
                _ = client.write(REPLY);
                ANSWERED.fetch_add(1, Relaxed);
            }
        }
    }
}

/// One system call for each round: multishot receives into provided buffers, and sends that post no completion.
fn with_uring(listener: TcpListener) -> std::io::Result<()> {
    const ACCEPT: u64 = u64::MAX;
    const OTHER: u64 = u64::MAX - 1;
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096)?;
    let buffers = vec![0u8; BUFFER_BYTES * usize::from(BUFFERS)].leak().as_mut_ptr();
    let quiet = |entry: squeue::Entry| entry.user_data(OTHER).flags(squeue::Flags::SKIP_SUCCESS);
    let provide = |first: u16, count: u16| {
        let start = buffers.wrapping_add(usize::from(first) * BUFFER_BYTES);
        quiet(opcode::ProvideBuffers::new(start, BUFFER_BYTES as i32, count, 0, first).build())
    };
    let receive = |client: i32| opcode::RecvMulti::new(Fd(client), 0).build().user_data(client as u64);
    let accept = opcode::AcceptMulti::new(Fd(listener.as_raw_fd())).build().user_data(ACCEPT);
    let (mut entries, _listener) = (vec![provide(0, BUFFERS), accept], listener.into_raw_fd());
    loop {
        // The buffers and the reply live as long as the process.
        unsafe { ring.submission().push_multiple(&entries) }.expect("the queue is larger than a round");
        entries.clear();
        ring.submit_and_wait(1)?;
        for done in ring.completion() {
            match (done.user_data(), cqueue::buffer_select(done.flags())) {
                (ACCEPT, _) => entries.push(receive(done.result())),
                (client, Some(buffer)) if done.result() > 0 => {
                    entries.push(quiet(opcode::Send::new(Fd(client as i32), REPLY.as_ptr(), REPLY.len() as u32).build()));
                    entries.push(provide(buffer, 1));
                    ANSWERED.fetch_add(1, Relaxed);
                }
                _ => {}
            }
        }
    }
}
