package dev.escrow.ledger;

import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.net.URL;

/**
 * Measures the ledger's work in steps, which unlike time are the same in every run. A step is a
 * branch or a return in the module's own bytecode, so every loop is counted, including those that
 * nobody thought of. A loop in the JDK is counted through the ledger's code that it calls.
 */
public final class Steps {
  private static long taken;

  private Steps() {}

  /** Only the rewritten classes call this. */
  public static void take() {
    taken++;
  }

  /** The steps of the task. They are counted only for code that was loaded by {@link #metered}. */
  static long of(Runnable task) {
    long before = taken;
    task.run();
    return taken - before;
  }

  /** An instance of a test's class that uses a copy of the module in which steps are counted. */
  static <T> T metered(Class<? extends T> implementation, Class<T> jdkInterface)
      throws ReflectiveOperationException {
    var constructor = new Loader().loadClass(implementation.getName()).getDeclaredConstructor();
    constructor.setAccessible(true);
    return jdkInterface.cast(constructor.newInstance());
  }

  private static final class Loader extends ClassLoader {
    Loader() {
      super(Steps.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith(Steps.class.getPackageName())) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      URL file = requireNonNull(getResource(name.replace('.', '/') + ".class"));
      try (InputStream in = file.openStream()) {
        boolean test = file.getPath().contains("/test-classes/");
        byte[] code = test ? in.readAllBytes() : countingSteps(in.readAllBytes());
        return defineClass(name, code, 0, code.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    private byte[] countingSteps(byte[] code) {
      var resolver = ClassHierarchyResolver.ofClassLoading(getParent());
      ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
      return classFile.transformClass(
          classFile.parse(code),
          ClassTransform.transformingMethodBodies(
              (body, element) -> {
                if (element instanceof BranchInstruction || element instanceof ReturnInstruction) {
                  body.invokestatic(ClassDesc.of(Steps.class.getName()), "take", MTD_void);
                }
                body.with(element);
              }));
    }
  }
}
