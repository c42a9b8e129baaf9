/**
 * Drives a workload's load, and has every answer checked. Nothing here has I/O, threads or a clock:
 * times are nanoseconds on whatever clock the runner keeps. A run goes like this:
 *
 * <pre>{@code
 * Timeline timeline = new Timeline(workload);           // one for all threads
 * Driver driver = new Driver(workload, new Shard(i, n), timeline, service); // one per thread
 *
 * // Throughout: driver.advance(now) when driver.nextDueNanos() has come, which an answer may bring
 * // forward, and driver.answered(attempt, reply, now) or driver.timedOut(attempt, now).
 * // ... until driver.isOpened() in every shard, and then:
 * long start = now + Driver.QUIET_NANOS;
 * driver.startLoadAt(start, epochMillisAtStart);
 * FaultSchedule faults = new FaultSchedule(workload, injector, timeline, start);
 * // ... also advancing the faults, until driver.isDone(). Meanwhile, about once a second:
 * System.out.println(driver.progress().plus(another.progress()).line(previousProgress));
 *
 * Results results = driver.results().plus(Results.fromJson(anotherShard.toJson()));
 * Report report = new Report(workload, results, timeline, figures);
 * // report.json(), report.summary(), report.passed()
 * }</pre>
 */
package dev.escrow.workload.load;
