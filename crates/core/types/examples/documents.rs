//! Times document commands on one key in memory, with no log, store or network.

use std::hint::black_box;
use std::time::Instant;

use cellmesh_types::testing::{Cell, cells};
use itertools::Itertools;

/// About 5 KB, with the edited fields last, where they cost most to find.
fn shipment() -> String {
    let lot = |index: u64| {
        let (name, note) = (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16, "saline urgent north clinic convoy");
        format!(r#"{{"lot":"{name:012x}","count":{},"grams":{},"note":"{note}"}}"#, index * 37, index * 9_001)
    };
    format!(r#"{{"manifest":[{}],"status":"new","eta":0,"delivered":0,"log":[]}}"#, (0..54).map(lot).join(","))
}

/// Prints the best of several batches, which is the one that other programs disturbed least.
fn time(cell: &mut Cell, label: &str, words: &[&str]) {
    const CALLS: u32 = 200;
    let args = words.iter().map(|word| word.as_bytes()).collect_vec();
    let batch = |_| {
        let started = Instant::now();
        (0..CALLS).for_each(|_| assert!(!black_box(cell.call(&args)).is_error()));
        started.elapsed() / CALLS
    };
    println!("{label:<50} {:>10.2?}", (0..50).map(batch).min().unwrap_or_default());
}

fn main() {
    let ([mut cell], text) = (cells(), shipment());
    time(&mut cell, &format!("JSON.SET of {} bytes", text.len()), &["JSON.SET", "d", "$", &text]);
    let lines = [
        "JSON.GET d",
        "JSON.GET d $",
        "JSON.GET d $.status",
        "JSON.GET d $.manifest[*].count",
        "JSON.GET d $.manifest[?(@.count>1000)].lot",
        "JSON.SET d $.status \"sent\"",
        "JSON.SET d $.eta 5",
        "JSON.NUMINCRBY d $.delivered 1",
        "JSON.GET d",
        "JSON.SET d $.manifest[30].count 1",
        "JSON.GET d",
        "JSON.ARRAPPEND d $.log 1",
    ];
    for line in lines {
        time(&mut cell, line, &line.split(' ').collect_vec());
    }
    println!("and once 10,000 elements are appended, members added and numbers incremented:");
    cell.run("JSON.SET d $.stock {}");
    for index in 0..10_000 {
        cell.run(&format!("JSON.SET d $.stock.item{index} 0"));
        cell.run(&format!("JSON.NUMINCRBY d $.stock.item{index} 1"));
    }
    let lines = [
        "JSON.GET d $.status",
        "JSON.SET d $.status \"late\"",
        "JSON.NUMINCRBY d $.stock.item5000 1",
        "JSON.ARRLEN d $.log",
        "JSON.GET d $.log[-1]",
        "JSON.GET d $.log[5000]",
        "JSON.ARRAPPEND d $.log 1",
        "JSON.ARRPOP d $.log",
    ];
    for line in lines {
        time(&mut cell, line, &line.split(' ').collect_vec());
    }
}
