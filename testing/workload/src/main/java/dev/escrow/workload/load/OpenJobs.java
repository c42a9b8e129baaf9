package dev.escrow.workload.load;

import java.util.ArrayList;
import java.util.List;

/** The jobs that have started and not finished. Each knows its slot, so nothing is searched. */
final class OpenJobs {
  private final List<Job> jobs = new ArrayList<>();

  void add(Job job) {
    job.slot = jobs.size();
    jobs.add(job);
  }

  void remove(Job job) {
    Job last = jobs.removeLast();
    if (job.slot < jobs.size()) {
      last.slot = job.slot;
      jobs.set(last.slot, last);
    }
  }

  List<Job> all() {
    return jobs;
  }
}
