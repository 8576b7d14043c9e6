//! zstd level 3 with and without a trained dictionary, for each batch alone and as one stream, over the floor.
//! Copy it to `crates/sync/examples/`, and give it a file with one document on each line.

use std::io::Write;

fn stream(batches: &[Vec<u8>], dictionary: &[u8]) -> usize {
    let mut encoder = zstd::Encoder::with_dictionary(Vec::new(), 3, dictionary).unwrap();
    encoder.window_log(20).unwrap();
    for batch in batches {
        encoder.write_all(batch).unwrap();
        encoder.flush().unwrap();
    }
    encoder.get_ref().len()
}

fn alone(batches: &[Vec<u8>], dictionary: &[u8]) -> usize {
    let mut compressor = zstd::bulk::Compressor::with_dictionary(3, dictionary).unwrap();
    batches.iter().map(|batch| compressor.compress(batch).unwrap().len()).sum()
}

fn main() {
    let text = std::fs::read(std::env::args().nth(1).unwrap()).unwrap();
    let lines: Vec<&[u8]> = text.split(|byte| *byte == b'\n').collect();
    let (samples, documents) = lines.split_at(224);
    let dictionary = zstd::dict::from_samples(samples, 64 << 10).unwrap();
    let floor_per_document =
        alone(&Vec::from_iter(documents.chunks(200).map(<[_]>::concat)), &[]) as f64 / documents.len() as f64;
    for count in [20, 200, documents.len()] {
        for per_batch in [1, 10] {
            let batches = Vec::from_iter(documents[..count].chunks(per_batch).map(<[_]>::concat));
            let bytes = [
                alone(&batches, &[]),
                alone(&batches, &dictionary),
                stream(&batches, &[]),
                stream(&batches, &dictionary),
            ];
            println!(
                "{count} documents, {per_batch} a batch: {:.3?}",
                bytes.map(|bytes| bytes as f64 / count as f64 / floor_per_document)
            );
        }
    }
    println!("the dictionary takes {} bytes", zstd::bulk::compress(&dictionary, 3).unwrap().len());
    for level in [-30, 1, 3, 7, 12] {
        let (all, started) = (documents.concat(), std::time::Instant::now());
        let bytes = zstd::bulk::compress(&all, level).unwrap().len() as f64 / documents.len() as f64;
        println!(
            "level {level}: {:.2}, {:.0} MB/s",
            bytes / floor_per_document,
            all.len() as f64 / 1e6 / started.elapsed().as_secs_f64()
        );
    }
}
